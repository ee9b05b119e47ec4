# A timeout withdraws the next stay of a VM

**Found** when other changes shifted the timing of `open/late-timeout-precedes-the-next-claim`: 3 `lost_addresses` in 1 of 250 timing streams. 0.4 has the same code, and showed it in none of 250.

**How it showed:** an unmanaged VM without a port moves, and a partition hides its new claim. The old rack's switch times it out. That tombstone was dated 2.3 ms after the new claim, so it withdrew the running VM for 25 ms.

**Cause:** the rack dates the end of such a stay up to 200 ms after its last frame, but no later than 5 ms before the deletion. The last frame was 160 ms old, so the deletion decided.
By the dates, the old rack's process deleted the VM about 9 ms after the new one had attached it. An orchestrator may do that in either order.

**Fix:** the date is at most halfway between the last frame and the deletion. That keeps the largest distance from both a late claim of this stay and an early claim of the next, and needs no new constant.

**What remains:** an overlap of more than half of that interval plus 5 ms, or of over 5 ms just after a frame. No date separates two stays that overlap by more than that.

**Tests:** timing stream 10 of that scenario, and `TestLocationEpochEndsWellBeforeADeletionAfterARecentFrame`.
