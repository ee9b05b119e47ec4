# A declared IP stays with its former owner

**Found** by CI, once, at c897945c. `claimant_takes_ip_of_ips` then passed 88 of 88 times.

**Promise:** H17.

**How it showed:** a standby guest announced the two service IPs that it declares. From 1 s to 2 s later, 40 of 80 datagrams still reached the primary.

**Cause:** a binding keeps its rack when its VM migrates, so the next refresh advertises it again, and did so under the present time. An announcement that had not yet reached that switch had an earlier number, and lost.
The standby's reclaim is no announcement, so the primary kept the IP for good. The first refresh of that VNI is due 7 s after the first binding, which is when the script announces. CI kept no log, so that this was its failure is inferred.

**A second cause** showed in a loop of failovers with pauses of up to 100 ms, in which 14 of 33 ended at the wrong guest. Binding tasks ran only on other wake-ups, so each step of a claim waited about 50 ms, each further frame restarted it,
and a deferred claim kept its backoff of up to 800 ms. An announcement thus took its number up to 840 ms late, and superseded a later one. With the fix none of 33 does.

**Fix:** an ordinary answer of the present owner takes the lowest number that replaces the records of its IP. A claim or verification that waits for its probes is a deadline of the loop, and the end of a deferral makes it due.

| option | |
|---|---|
| The announcer reclaims as an announcement | not built: two announcers would take turns, which 0.4 did |
| A flag in the binding for "announced" | not built: it changes the store and the digest, and a refresh would need the time of the announcement too |

**By design:** a guest that still answers for the IP takes it when the owner's rack is unreachable, as in a pause of 250 ms, and keeps it. Two announcements within a pause of a switch can be misordered.

**Tests:** `test/bugs/forwarding/refresh_supersedes_announcement.py` (0 of 6 runs passed before), `TestRenewalOfBindingLosesToConcurrentAnnouncement` and `TestAnnouncementSchedulesItsProbe`.
