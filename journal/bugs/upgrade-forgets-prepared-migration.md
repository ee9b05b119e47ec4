# `vm pause` fails if the source was upgraded after `vm prepare`

Found as a lead by an independent tester (a model). `test/bugs/operator/upgrade_forgets_prepared_migration.py` shows it.

**Got:** "no migration of the VM from this rack is prepared". The VM keeps its traffic, and a repeated `vm prepare` repairs it. Without that, the migration loses the frames of its downtime.

**Cause:** 0e3c786 neither saves nor reports a prepared departure, so each of its restarts forgets that.

**Fix:** it does announce each departure to its switches twice a second, and those are upgraded first. `restart -i` reads their `/v1/departures` before and after the restart, and prepares each again in the new process.
Go test: `TestUpgradePreparesAnnouncedDeparturesAgain`.

**Cost:** one read-only operation. A migration that is canceled during the restart, or in the 1.2 s before it, is prepared again. Its VM keeps its traffic, and `vm activate` cancels it again.

**Open:** after a start without `restart -i`, or with switches of 0e3c786, `vm prepare` must still be repeated. The old process's disk has no trace of the departure, and a switch forgets it after 6 s.
`test/bugs/operator/early_upgrade_forgets_prepared_migration.py` shows it.

| other option | why not |
|---|---|
| `restart` prepares each VM again that has an inactive port elsewhere | it needs the VM list of every rack process for each batch, and that port may be left from a canceled migration |
| `vm pause` looks for the inactive port | it would also pause a VM whose migration is canceled |
