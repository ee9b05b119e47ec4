# An agent written for 0e3c786 leaves a VM in no rack during an upgrade

Found by an independent tester (a model).

- **Promise:** H13, B3.
- **Script:** `test/bugs/guests/old_rack_refuses_probe_targets.py`.
- **Trigger:** No fault. An agent passes the response of `detach` with `migration` to `attach` of a rack process of 0e3c786, as `docs/hosts.md` and the example agent of that version do. The unmanaged guest has no `--ip`, and has sent only tagged ARP.
- **Got:** HTTP 400, `unknown field "probe_targets"`. No rack hosts the VM, in 3 of 3 runs. `CHANGELOG.md` tells the operator to change the agent. The current `examples/hypervisor-agent.sh` does not remove the key either.
- **Cause:** `describeVM` (`internal/daemon/vms.go`) puts the key in every response, although the caller has not asked for it.
- **0e3c786:** passes, as does 9e7446b. It is a regression of 5b7670e.

## Fix

A response that is the body of an `attach` has only keys that 0e3c786 takes. A caller gets the targets from `/v1/vm/migration/targets`, and adds them itself, as `evpn vm migrate` and `prepare` do.

**Cost:** one more call, before the VM leaves. With an agent that does not make it, [a silent guest without untagged ARP](migrated-silent-guest-stays-in-old-rack.md) is learned at its next frame, as in 0e3c786.

The same key made an `attach` fail with `ErrProbeTargets` if an agent had removed an entry of `macs` from the response.

Tests: the script, `TestMigrationPassesProbeTargets`.
