# One link that carries only BFD delays every recovery by 33 s

**Promise:** C20. Found by a tester (a model).

**Showed:** a packet filter drops the data port between one switch and one rack, in either direction, and passes BFD. The rack has another link. Every reflector then loses its disk, while the switches keep their tables.
No reflector serves for 32.6 s. c4f755eb serves after 0.2 s. If the switches restart too, the link does not count as working, and the recovery takes 1.1 s.

**Cause:** `PollEndMarkers` awaits [the end marker](../end-marker.md) on each working link, and path requests use the data port. Only the exclusion of that switch ends the wait.

**Fix:** none yet. A link whose path requests get no reply could be skipped after `rackSkipTimeout`.

**Test:** `recovery/link_without_data_delays_recovery`.
