# A cut-off switch keeps sending on a link on which its rack hears nothing (K51)

- **Found by:** the simulator. The scenario `dial-behind-ended-delay` shows it under its own seed.
- **Cause:** that scenario no longer fails by its dials. A switch without reflectors uses its own failed link as a last resort, because a slow link fails BFD too. It did so for as long as it had
  no reflector, although the rack's BFD packets arrived and had said for 2 s that the rack did not hear the switch.

## Fix

After 24 such packets in a row, about 1 s, the link is no last resort (`Link.MayDeliver`). A count of received packets, unlike a time, does not run out on a link that is only very lossy.

The scenario passes under its own seed, and under 60 others.

**Still open:** the first second of such a failure, and a link on which the switch does not hear the rack. A slow link gives the same inputs there, and promise 5 forbids the drop
([unavoidable-violations.md](../unavoidable-violations.md)). The frame has no other path in these cases. `--focus paths` seed 31000558 shows it.

## A wrong answer from this fix

The `dense` seeds 76002811 and 72008853 had `isolated_drops`: the link was repaired and then slow, so the rack's reports outlasted the failure.
They now count only while they arrive without an interruption since the link was measured as prompt (`oneWayDetector`). Tests: `TestOnlyUninterruptedReportsOfAPromptLinkCount`, `late-reports-of-one-way-link.yaml`.

Open: with over 500 ms of delay only towards the rack, which is beyond the supported round trip, the reports are uninterrupted (`one-way-link-behind-long-outbound-delay.yaml`, 5 of 30 streams).
Undoing the fix would end that, and fails `dial-behind-ended-delay` in 28 of 30 streams. It was kept.
