# The address of a silent guest without untagged ARP stays in its old rack

Suspected by an independent tester, and reproduced by a developer (both models).

- **Promise:** B3, H14.
- **Trigger:** `evpn vm migrate` of an idle, unmanaged guest whose IP is on a VLAN, or which has only requested it by DHCP.
- **Got:** The address stays in the old rack, and then ages out.
- **Cause:** The destination needs a frame of the guest, and neither it nor a switch has an IP to probe.

## Fix

The rack also takes a [probe target](silent-vlan-guest-ages-out.md) from DHCP's requested IP. `evpn vm` passes the targets to the next `attach` in `probe_targets`.
The first version omitted a DHCP address once the guest had answered a probe, although that answer gives no switch the IP.

**Cost:** a rack process of 0e3c786 refuses the key. `evpn vm` repeats the call without it, and the bug remains there. Another API client must [ask for the targets](old-rack-refuses-probe-targets.md).

Tests: `test/bugs/lifecycle/migrated_silent_guest_stays_in_old_rack.py`, `TestGuestWithoutUntaggedARPIsProbed`, `TestMigrationPassesProbeTargets`.
