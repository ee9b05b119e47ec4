# A restarted rack process delivers the former tenant's unicasts

**Promise:** S1. Found by a tester (a model).

**Showed:** with `sealing: off`, 20 datagrams waited at a paused egress. The next tenant got the destination's MAC 2 s later, and its rack process was stopped and started. That VM got all of them. With sealing it got none. It is no regression: 0.4 and a7c49262 fail too.

**Cause:** the new process has no fabric time, so `precedesPort` computes an age of zero. `getFrameAge` has a rule for that state, which only multicast uses.

**Fix:** none yet.

**Test:** `isolation/restarted_rack_delivers_to_next_tenant`.
