# Moves wait for 1 s just after the reflectors have recovered

A developer (a model) found it while it ran a tester's scenario of a recovery on a busy host: 80 switches, 900 changes a second, and all reflectors down for 10 s.

- **Showed:** 7 to 13 moves were late in three runs of four. They were confirmed at one instant, 1 s after the switches began to serve, and all in one rack process.
- **Cause:** at that step a rack announces every pending change again, through its window. The acks of the earlier announcements arrive meanwhile. An accepted change still took a slot at its turn, but was not in flight, so no ack freed it. Those were 774 of 825 timeouts, and filled the process's 1,024 slots.
- **Fix:** an accepted change takes no slot.
- **Test:** `TestChangeThatIsAcceptedWhileItWaitsTakesNoSlot`.

The same runs showed that a `nice` increment of 10 starves the switches of a small lab: 727 to 2,353 false detections and 1 to 8 late failovers, against at most 41 and none at 4.

With both repaired, three new seeds had 11, 0 and 0 late moves, and release 0.4 beside them 967, 996 and 111. The 11 were moves from just before the outage, which only the disks had.
A recovering reflector offers those to a switch only once its own pulls have ended, and that run took until 3.1 s after its start. This stays open.
