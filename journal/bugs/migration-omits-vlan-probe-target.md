# A migration omits the VLAN address of a guest that has `--ip` or a former untagged IP

Found by an independent tester (a model).

- **Promise:** H14, B3.
- **Script:** `test/bugs/lifecycle/migration_omits_vlan_probe_target.py`.
- **Trigger:** No fault. `evpn vm migrate` of a silent, unmanaged guest whose only IP is on a VLAN. That IP is its `--ip`, or the guest has once used an untagged IP, as in a network boot.
- **Got:** The guest keeps its address until the migration. The address then stays in the old rack, and ages out, in 3 of 3 runs.
- **Cause:** `listMigratingTargets` (`internal/rack/targets.go`) omits the target if `isAnnounced` or `hasRouteIP` holds. The destination then probes only without a tag.
- **0e3c786:** fails too, as does 9e7446b. There the address ages out without a migration.

## Fix

A rack cannot know at which IP a guest still answers. `listMigratingTargets` is removed, and a migration passes on every target.

Untagged ARP therefore no longer deletes a DHCP target. That deletion also bypassed `minGuestIPInterval`: each pair of a DHCP request and an ARP packet caused a write of the VM's file.

Tests: the script, `TestUntaggedIPKeepsVLANTarget`, `TestAlternatingDHCPAndARPAreSavedOnce`.
