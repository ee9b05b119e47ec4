# With a switch that has never run, another switch keeps a deleted address after a missed collection

Found by an independent tester (a model).

**Promise:** C21, C32.

**Trigger:** a new fabric lists a switch that has never run. A managed VM is in its rack's configuration, so its claim precedes the reflectors' first recovery.
Another switch loses its reflectors. The VM is detached, its tombstone is collected, and the switch reconnects. No disk is lost, and no node restarts.

**Expected:** that switch drops the address within 5 s.

**Got:** it still has rack 1 after 15 s, and reports `settled` without a reason. By the code that lasts until the reflectors have run for an hour, or have restarted.

**Runs:** 3 of 3 exit 1. The control runs the absent switch once, and exits 0 (2 of 2). 6e51565 has it too (1 run).

**Cause:** during a new history `getHistoryLostAt` (internal/reflector/recovery.go) reports `servingSince`, although the reflectors verify and collect.
`postponeSweep` (internal/replication/replica/client_staging.go) takes every lacking record with an earlier claim time for a lost one, also a route that these same reflectors have acknowledged.
[The earlier fix](absent-switch-stops-collection-in-new-fabric.md) notes that earlier records are not swept. The known issues do not list it, and a first start has lost no record.

**0e3c786:** does not have it, because it does not collect in this state. The script exits 2 there (1 run).

## Status

A first attempt, 6e0661d, let a switch sweep once a reflector had held its whole table in the present incarnation, and the script passed. But that reflector may have missed a later record,
so the switch [swept the only copy](new-history-sweeps-only-copy.md). It was undone.

A first start could report no lost history. But a loss of every disk can look like one, and that report keeps a switch from sweeping the only copy.

**Fix:** a switch whose first join followed `HistoryLostAt` has every record from reflectors of the new history, so it ignores that time. A record that one of those has lost since is
[kept by another rule](one-lost-disk-sweeps-only-copy.md). Tests: the script, and `TestHistoryLostBeforeTheFirstJoinPostponesNoSweep`.
