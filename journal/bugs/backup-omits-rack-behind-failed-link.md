# `backup` omits a cut-off rack's addresses if one of its switches is heard

- **Promise:** O3.
- **Priority:** 1.
- **Trigger:** A rack has a switch in each of two sites. One site is cut off together with the rack, and acknowledges a new VM on its two reflectors. `evpn backup` runs in the other site.
- **Got:** The command exits 0 without a warning, and replaces the earlier file. The backup lacks the durable address.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The rack's other switch is cut off too. The command then exits 2.
- **Cause:** `Reflector.checkUnreachedRacks` (internal/reflector/backup.go) counts a rack as reached if any of its switches is heard, also one whose link to it is down and which cannot have its addresses.

## Fix

A rack now counts as reached only through a heard switch whose link to it is not down. It also counts once all its switches are heard and
call it expired, because its addresses have timed out then; otherwise one dead rack and one dead reflector would prevent backups for ever.

Rejected: accepting a rack whose switches are all heard, whatever their links. One of them may have restarted since it passed an address to the missing reflectors.

Cost: with a reflector out of reach, a dead rack prevents a backup for `address_timeout`, or until `--force`. Test: `TestBackupWithoutReflectorNeedsWorkingLinkOfEachRack`.

Found by a tester (a model). `test/bugs/operator/backup_omits_rack_behind_failed_link.py` shows it.
