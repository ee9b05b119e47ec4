# A VLAN IP that a guest gets after `vm prepare` never reaches the destination

Found by an independent tester (a model). `test/bugs/lifecycle/repeated_prepare_omits_new_probe_target.py` shows it.

- **Promise:** H14, and docs/hosts.md (Announcements): `prepare` passes on the IPs behind VLAN tags.
- **Trigger:** An unmanaged guest first uses its only IP, on a VLAN, after `vm prepare`. The command is repeated. The guest migrates, and then only answers probes.
- **Got:** The address moves, and then ages out.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `addOrRepeat` (internal/daemon/vmattach.go) takes the second inactive attach for a repetition, and discards its `probe_targets`.
- **0e3c786, 1 run:** fails too. There the address ages out without a migration.

## Fix

The guest of an inactive port still runs at its source, so a repeated attach saves and takes its `probe_targets`, unless it has none. The port's number and queued frames do not change.

**Cost:** one save if the targets differ. A late retry can restore older targets.

Tests: the script, `TestRepeatedInactiveAttachUpdatesProbeTargets`.
