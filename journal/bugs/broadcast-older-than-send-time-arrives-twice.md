# A broadcast that has waited for over 34 s reaches a migrated guest twice

Found by a tester (a model).

- **Symptom:** The new rack's switches were paused for 36 s, and the guest read 20 broadcasts in both racks.
- **Cause:** The send time has 16 bits, so such a frame seemed to be from the future.
- **Fix:** A switch that has not run for 30 s drops broadcasts for a second, as `flood_queue`. A wider time was rejected: the header has no room on a link, whose format a rack process of 0.4 must still read. A planned restart of a rack process now also passes on when each guest has arrived. [The duplicates on a saturated host](migrating-guest-gets-broadcast-twice.md#on-a-saturated-host), and after a restart of every node, remain.
- **Tests:** `test/bugs/lifecycle/broadcast_older_than_send_time_arrives_twice.py`.
