# backup_omits_durable_addresses

- **Promise:** O3.
- **Trigger:** Four reflectors, no fault. VMs become `durable`, and `backup` runs at once.
- **Expected:** The backup has every address that was durable before the command.
- **Got:** Exit 0, but 21 of 45 backups lack addresses; one had 1 of 10. Only changes of about the last 500 ms are missing, or more with a slow disk.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The backup starts 1.5 s later.
- **Cause:** internal/daemon/backup.go:28 snapshots the disk without a commit. A reflector that is not one of the two that acknowledge commits only every `IdleCommitInterval`.
- **Suggested fix:** Call `AddBarrier`, and wait for `IsStored` before the snapshot.
- **Same mistake:** The lab's `ServeSnapshots`.

## Status

Found by an independent tester (a model). `test/bugs/operator/backup_omits_durable_addresses.py` shows it. Open.
