# A late restore brings back a retired rack's addresses while a reflector is down

Found by an independent tester (a model). `test/bugs/operator/late_restore_revives_retired_rack.py` shows it.

- **Promise:** O5 (a deleted VM returns only until `address_timeout`), O6.
- **Trigger:** rack 1 and its switch are retired after a backup, and their tombstones are collected. Every node stops. The backup is restored on rr-1, rr-2 keeps its disk, and rr-3 stays down.
- **Expected:** no address of rack 1, at the latest after `address_timeout`.
- **Got:** rr-1 and rr-2 have all 10 after four times `address_timeout`. By the code, that lasts until rr-3 returns or is retired.
- **Runs:** 3 of 3 fail. `--control`, which starts rr-3 too, passes (1 run).
- **Cause:** attachments are not stored, so `reinstateBackup` (internal/reflector/reinstatement.go) takes the retired rack for one of other reflectors. `expireUnattachedRacks` (internal/reflector/unattached.go) removes nothing unless every reflector serves.
- **0e3c786:** passes, as does 9e7446b, so this is a regression of [that fix](late-restore-omits-other-site.md).

**Open.** While a reflector is absent, the others cannot tell a retired rack from one that only its configuration has. Skipping such a rack [lost a failed rack's addresses](late-restore-omits-other-site.md), which is worse.
The addresses time out once every reflector serves.
