# The aging probes of a large tenant segment flood its site

**Found** by a developer (a model), in a run of the target on 56 machines.

**How it showed:** every 75 s a machine had a second with twice its datagrams. On the two machines of the second largest site that grew to 100,000 a second, and lasted 25 s. Their sockets overflowed, about 2,000 links failed, and moves took 8 s.

**Cause,** inferred from the period, since the datagrams were not counted by type: a tenant segment's turn in a pass followed from its VNI alone, and 85% of its addresses are in one site. So all 125 switches probed it together, each at 500 a second.
That is 62,000 probes a second for one rack process, where 8,000 would do.

**Fix:** the turn is shifted by a hash of the rack, to one of 8 positions. It is still the same on each of the rack's switches. A switch now lists a tenant segment's addresses up to 8 times per pass.
A phase per switch would cost nothing, but a change of the designated forwarder could then skip a turn.

**Test:** `TestRacksOfASiteSpreadTheirProbesOverThePass`.
