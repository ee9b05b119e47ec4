# A restarted rack process delivers the former tenant's unicasts

**Promise:** S1. Found by a tester (a model).

**Showed:** with `sealing: off`, 20 datagrams waited at a paused egress. The next tenant got the destination's MAC 2 s later, and its rack process was stopped and started. That VM got all of them. With sealing it got none. It is no regression: 0.4 and a7c49262 fail too.

**Cause:** the new process has no fabric time, so `precedesPort` computes an age of zero. `getFrameAge` has a rule for that state, which only multicast uses.

**Fix:** the switch passes its own present beside the send time, in unused bits of that field, and a rack without fabric time computes the age from it. A unicast also gets the rule for a link that is not up yet.
That rule alone still delivered 20 of 20. The rack's wall clock was no option: a wrong one would drop the frames of restored ports for up to 34 s.

**Cost:** after a crash, a restored port gets no dated unicast until that link is up. `rack.TestRackWithoutFabricTimeTakesThatOfTheSwitch` shows the fix too.

**Test:** `isolation/restarted_rack_delivers_to_next_tenant`.
