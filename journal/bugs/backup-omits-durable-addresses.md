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

## Fix

A backup copied one disk, and nothing tied that disk to what the fabric had acknowledged. A commit alone would not do: two other reflectors may have
acknowledged an address that has not arrived yet. `reflector.Checkpoint` now requires a round of markers from the start of the request, as a restarted
switch does, and then a commit. It fails if the reflector starts a recovery or a rewrite before the snapshot is taken.

A round skips sources that are out of reach. A durable address is on a reflector and on the switches of its rack. So the backup is refused only if no switch of
some rack is heard, and either a reflector was skipped or all reflectors have lost their tables. A dead machine with a reflector and a switch does not stop it.
Without an argument the command tries each serving reflector in turn, so one with a full disk does not stop it either.

Cost: a backup waits for one round, which takes up to `recovery_timeout` after the death of a reflector. There is none while a site is dead or cut off, until
it is retired or `--force` is given. For a reflector that has restarted meanwhile, see [the next find](backup-accepts-restarted-side-of-partition.md).

`backups_under_faults.py` takes 100 backups under moves, churn and restarts: with the release, 10 lacked durable stays. `backup_across_partition.py` covers the refusal.

Found by an independent tester (a model). `test/bugs/operator/backup_omits_durable_addresses.py` shows it.
