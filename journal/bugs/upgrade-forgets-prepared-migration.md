# `vm pause` fails if the source was upgraded after `vm prepare`

**Open.** Found as a lead by an independent tester (a model). `test/bugs/operator/upgrade_forgets_prepared_migration.py` shows it.

**Got:** "no migration of the VM from this rack is prepared". The VM keeps its traffic, and a repeated `vm prepare` repairs it. Without that, the migration loses the frames of its downtime.

**Cause:** 0e3c786 neither saves nor reports a prepared departure, so each of its restarts forgets that.

| option | why not |
|---|---|
| `restart` prepares each VM again that has an inactive port elsewhere | it needs the VM list of every rack process for each batch, and that port may be left from a canceled migration |
| `vm pause` looks for the inactive port | it would also pause a VM whose migration is canceled |
