# A migrated guest reads a broadcast twice after a crash of its rack process

- **Promise:** H18. Each rack still gets one copy.
- **Trigger:** Broadcasts wait in the paused switches of a rack. A guest that has read them migrates there, the rack process crashes and starts, and the switches resume.
- **Got:** The guest reads all 20 again.
- **Cause:** A rack drops a broadcast [from before a guest's arrival](migrating-guest-gets-broadcast-twice.md). The restarted process had neither the time of the arrival, nor the fabric time to date the frame.

A tester's (a model's) random history had one guest read two broadcasts again after 6 s, with kills of every rack process among its faults. That run saved no log, and two
repetitions of its seed passed. So this cause has the same symptom, and is not proven to be that one.

## Fix

After a crash, each port counts as arrived at its restoration. A handover still passes the true times, so a planned restart loses nothing.
Without fabric time, a dated frame from a link that is not up yet counts as older than that: the switch has sent it to the earlier process.

| option | why not |
|---|---|
| store the time of each arrival | a write per migration, and the fabric time would still be missing |
| date the frames by the wall clock meanwhile | with a wrong clock, the guests would lose their broadcasts for up to 34 s |

A wrong guess came first: that a paused rack process takes an old sample of the fabric time, so that its backlog seems fresh. Three rounds of 600 broadcasts showed no duplicate.
A switch sends a sample only every 20 s, so that case stays possible, and rare.

Cost: after a crash, the guests also miss the broadcasts that were sent before their rack's links are up again.

`test/bugs/lifecycle/crashed_destination_repeats_broadcast.py` shows it. In `TestGuestGetsNoBroadcastFromBeforeItsArrival`, a restored port now gets an earlier broadcast only after a handover.
