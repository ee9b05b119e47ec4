# During a partition, `backup` falls back to a restarted reflector that lacks durable addresses

- **Promise:** O3.
- **Trigger:** A partition separates rr-3 and its switches from rr-1 and rr-2. No switch of the other side lists rr-3. Ten VMs become durable beside rr-1. rr-3 restarts with its disk. Then `evpn backup -i` runs.
- **Expected:** A file with all 12 addresses, or exit 2 with the earlier file kept.
- **Got:** rr-1 and rr-2 refuse, as documented. The command tries rr-3, prints `Wrote the store of rr-3`, and exits 0. The file has 2 of the 12 addresses.
- **Runs:** 6 of 6. 0e3c786 passes this script, because it copies rr-1 without a check.
- **Control:** passes 4 of 4. Without the restart, rr-3 refuses too.
- **Cause:** `checkUnreachedRacks` (internal/reflector/backup.go) takes the racks from the reflector's own `switches` and from its attachments. Attachments are not stored, so after the restart rr-3 knows no rack of the other side, although its table has an address of rack 1 and its status has `source_skipped`.
- **Scope:** It needs a reflector that no switch of the other side uses: explicit `reflectors` lists, or a small fabric.

Found by an independent tester (a model). `test/bugs/operator/backup_accepts_restarted_side_of_partition.py` shows it.

## Fix

The command sends the inventory's racks, and the reflector checks those too. Without that list it refuses while a reflector has been out of reach since its start.
Refusing in that case always was simpler, but one dead reflector would then prevent every backup after a rolling restart.

Cost: a backup by `--admin` fails in that state, unless `--force` is given.
