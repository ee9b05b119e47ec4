# The idle port of a bond cannot follow the other

Found by a tester (a model).

- **Symptom:** After a failover, the port that used the MAC migrated first. The other became `superseded`, and `vm migrate` refused it.
- **Cause:** `BeginMigration` required an active state, which the port's own MAC decides.
- **Fix:** `allow_superseded` moves such a port, and `Migration.Move` sets it only if an active port of the destination lists the MAC. Any other superseded port would take the address from a running guest. After an abort the port returns as `superseded`.
- **Tests:** `test/bugs/clients/bond_backup_migrates_first.py`.
