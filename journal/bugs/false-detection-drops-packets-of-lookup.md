# A false detection drops the packets that need a lookup

**Found** by [the narrower checker](../narrower-exemptions.md), in seeds 61000505 and 61000619 of `--focus on_demand --routing`. It is reclassified: the product has not changed.

**Promise:** with `import: on_demand`, every flow of a switch with a reflector is delivered.

**How it showed:** a switch has one reflector left, behind 5% loss, and falsely declares that session down. For the 340 to 380 ms until it serves again, it drops each packet with an unresolved destination at once.

**Cause, by reading:** `holdForJoin` (`internal/edge/forwarding/hold.go`) and `holdFrame` (`internal/edge/irb/pending.go`) hold nothing while the switch is offline. A frame without a path waits 500 ms for the same reason, that a detection can be false.

**Test:** `journal/open/false-detection-drops-packets-of-lookup.yaml`, which failed 33 of 300 timing streams, with up to 95 drops, and `TestFrameWaitsForTheJoinOnlyShortlyAfterTheLossOfTheReflectors`.

**Fix, for bridged frames:** they also wait for 2 s after the last exchange with a reflector. 4 of 300 streams still begin with such a drop, and 11 with a late move under the same loss.
Routed frames are unchanged: the gateway also takes an offline switch's records as final, so a hold alone would not reach them.
