# One link that carries only BFD delays every recovery by 33 s

**Promise:** C20. Found by a tester (a model).

**Showed:** a packet filter drops the data port between one switch and one rack, in either direction, and passes BFD. The rack has another link. Every reflector then loses its disk, while the switches keep their tables.
No reflector serves for 32.6 s. c4f755eb serves after 0.2 s. If the switches restart too, the link does not count as working, and the recovery takes 1.1 s.

**Cause:** `PollEndMarkers` awaits [the end marker](../end-marker.md) on each working link, and path requests use the data port. Only the exclusion of that switch ends the wait.

**Fix:** a link without a reply for `recovery_timeout` is skipped, as a silent node is, and so are the probes on it. The reflectors then serve after 3.2 s.
The 1 s of a rack without links would be too short: a saturated rack reads its data port that late, while its BFD is on time.

**Tests:** `recovery/link_without_data_delays_recovery`, `TestAnswerToMarkerSkipsOnlyAWorkingLinkWithoutReplies`.
