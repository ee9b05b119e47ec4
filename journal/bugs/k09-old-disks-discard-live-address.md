# K9: old disks discard a live address

Promise: B4; C18 documents the limit.

Trigger: Both reflectors restart with disks older than a collection. The VM's rack has no link; its switch restarts.

Expected: rack 1, or no answer; convergence within 15 s.

Got: reflector-1 serves without the address until the link returns.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Fix

Found by an independent tester (a model). Without a table that is verified beyond the floor, a reflector discarded its old records, and served although nobody could have restored them.

It now keeps them as suspects, with those that switches withhold (`internal/reflector/suspects.go`). No round ends until each is back, or its rack has had a working link for 1.5 s. Every source is then asked again.
The reflector commits nothing meanwhile, so a restart finds the same suspects. The status names the rack (`rack_awaited`). Retiring it ends the wait, and so does an hour, after which the address is absent until its rack returns.
A reflector that already serves does not stop. It postpones its verification instead, and so the sweep of the switch that has the record.

| option | result |
|---|---|
| Hold the floor until every switch has confirmed it | Not built. One dead switch would stop collection, against C34, and old disks would still be behind |
| Keep the suspects in the table | Not built. Switches that know of a deletion would take the address again from a stream that states the floor |
| Wait for every configured rack | Not built. It needs no state, but a dead rack would stop a recovery that running switches can complete |
| Take fabric time only once no round lacks a source | Never served in 1 of 700 `dense` seeds: the held round lacked the other reflector, and restarted switches raise no link without the time. See `held-recovery-needs-fabric-time.yaml` |
| Forget a rack once it has had its link | Never served: each repeated round withheld the same records, and began another wait |

Cost: after the loss of every current table, one rack without a link can stop joins and acknowledgements in the whole fabric for up to an hour. A suspect that was deleted adds about 1.5 s to such a recovery.
`sweep-after-discarded-tables.yaml`, in which half of the switches are paused, now has `late_moves`. The suspects take about 100 bytes each during the recovery.

Tests: the script, `TestRecoveryWaitsForTheRackOfADiscardedRecord`, and `journal/open/only-copy-behind-floor-links-down.yaml` and `-rack-cut-off.yaml` (from 30 and 16 of 30 timing streams to 0).

The script is `test/bugs/recovery/k09_old_disks_discard_live_address.py`.
