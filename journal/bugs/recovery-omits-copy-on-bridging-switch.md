# A recovery omits a copy on a switch that bridges a partition

Found by random simulation (`dense` seed 84001558), as `lost_addresses` and `stale_overrides`.

**Trigger:** the mesh is partitioned, and a reflector restarts on one side. While it waits to skip the other side, a switch of another reflector gets records from there.

**Cause:** before it skips a reflector, a recovery flushes its own switches again. Its last attempt asks the other reflectors too, but they answered from their flush of the first attempt, 3 s earlier.

**Fix:** a reflector that has skipped another flushes its connected switches after the arrival of each marker (`round.bridgedAt`). A switch that has failed since the first attempt still counts as flushed, so no wait is added.

**Cost:** one marker per switch and attempt, only while a reflector is skipped.

**Tests:** `TestRepeatedMarkerFlushesSwitchesAgainWhileAReflectorIsSkipped`, and `journal/open/bridged-copy-after-first-attempt.yaml`: wrong in 18 of 30 timing streams before, and in none after.
