# `backup` exits 0 with the stale store of a reflector of 0e3c786 that its peers refuse

- **Promise:** O3, and "A backup has every address that was durable when it began, or fails and keeps the earlier file" (CHANGELOG.md).
- **Trigger:** A documented state of the upgrade: one of three reflectors still runs 0e3c786, and its peers report `peer_outdated`. Two VMs are attached, and three deleted. Then `evpn backup -i inventory.yaml` runs.
- **Expected:** The store of rr-1 or rr-2, which are upgraded and current.
- **Got:** "Wrote the store of rr-3", and exit 0. The file has neither durable VM, and all three deleted ones.
- **Runs:** 3 of 3. The refusal needs both releases.
- **Control:** passes 2 of 2. Every node runs the new binary.
- **Cause:** `ListBackupSources` (internal/ops/operator/backup.go) takes each serving reflector, the one with the most addresses first. The check for completeness is in the reflector, and 0e3c786 has none.
- **Same mistake (not run):** with equal counts, an old reflector that is first in the inventory. It is also the fallback after the upgraded ones have rightly refused.
- **Proposed fix:** leave out reflectors below `admin.FeatureLevel` if an upgraded one answers, unless `--force` is given. Warn if all are old.

## Fix

Only a reflector that checks its store can vouch for a backup. Upgraded reflectors come first. Without `--force`, an old one is refused, also by name and as a fallback,
if an upgraded reflector answers or a peer refuses it. A fabric of only old reflectors is copied as in 0e3c786.

`forget` had the same mistake through `SelectSource`, which now ranks a refused reflector last. `retire` asks every serving reflector, so a refused one can only raise the printed counts.

Go tests: `TestBackupAvoidsOutdatedReflector`, `TestIsolatedReflectorIsNoSource`.

Found by an independent tester (a model). `test/bugs/operator/backup_copies_refused_old_reflector.py` shows it.
