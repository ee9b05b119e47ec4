# The example agent's migration loses a silent guest's address

Found by an independent tester (a model).

- **Promise:** H14, B3.
- **Got:** After `hypervisor-agent.sh migrate`, a silent unmanaged guest with only a VLAN IP stays in its old rack, and then times out.
- **Cause:** `describeVM` (`internal/daemon/vms.go`) no longer returns probe targets, and the agent does not call `migration/targets`.
- **0e3c786:** the current agent does not run against it. d3a1186 passes, so it is a regression of e6439ef.

## Fix

The example passes the targets, and attaches without them if that fails. Test: the script.

The script is `test/bugs/lifecycle/example_agent_omits_probe_targets.py`.
