# A restored backup is discarded if the nodes have already run with empty disks

- **Promise:** O5; docs/incidents.md: "To restore it, stop one reflector".
- **Trigger:** Every node stops, and the reflectors lose their disks. The nodes start again, as their units do, and run for longer than `tombstone_retention` (10 minutes by default). One reflector is stopped, its empty store is deleted, and the backup is restored.
- **Expected:** The addresses are served, or the procedure fails and names the further steps.
- **Got:** `restore` prints `Restored 10 addresses`, and `deploy ready --settled` exits 0. Each reflector has 0 addresses. Only a warning in the log tells of it. The same happens if a switch of other tenant segments has survived the loss (1 run).
- **Runs:** 3 of 3 fail. `--control`, which starts no node before the restore, passes.
- **Cause:** The empty reflectors raise the floor past the backup's verified time. `mergeFloor` (internal/replication/replica/server_retention.go) then treats the restored store as an old disk, and deletes its records. The procedure does not say to stop every reflector and switch and to delete the other stores first.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/restore_into_restarted_fabric_is_discarded.py` shows it.

## Fix

`restore` marks the store. Its reflector still discards the records behind the floor. At the end of its recovery it merges those again whose address is unknown and whose rack has no working link.
Tests: `TestBackupBehindTheFloorKeepsOnlyUnknownAddressesOfRacksWithoutALink`, and the script.

| option | why not |
|---|---|
| keep every record of a backup | in an intact fabric that brings back deleted VMs, and replaces a later VM with a lower number |
| keep them only if the fabric's history began after the backup | no store or message has that time |

The script first expected the addresses of VMs that had left a working rack. A reviewer (a model) did not find that wrong, so it [stays as an expected failure](late-restore-omits-departed-vm.md).
The present script leaves the rack and its switch down. It fails at 31b64c7, and passes at 0e3c786, which does not collect in that state.

**Remainder:** bindings are not merged again; their switches learn them when the rack returns.
