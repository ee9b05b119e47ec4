# An empty VM store that 0.4 has rewritten stops the start

**Promise:** H20, O35. **Found** by a tester (a model), on real processes.

**Trigger:** a rack process with an empty store is stopped, started with 0.4, and upgraded again.

**How it showed:** It exits with "both files of the VM store are damaged: neither has a valid frame at offset 16", until the files are moved away. A loop of crashes with alternating releases found it.

**Cause:** the empty snapshot of 0.4 is only a header, so the store ID of the earlier snapshot still follows it. `decodeLog` parses that ID beyond the frame's end, and then requires an end mark.

0.4 writes the files that are refused. The script needs its binary in `EVPN_RELEASE_0_4`.

**Fix:** the store ID is read only inside the snapshot.

**Tests:** `storage/empty_vm_store_of_rollback_stops_start`, `TestEmptySnapshotOfReleaseOpens`.
