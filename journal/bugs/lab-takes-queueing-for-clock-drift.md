# The lab took a queue in the network for a clock's drift

**Found** by the developers, in [a run of half of the target](../target-after-less-work.md) on starved machines. It reported 360,866 `stale_overrides` and 154,746 `lost_addresses`, the first of them before the load had begun.

**Cause.** Three hosts had a drift beyond the margin, of up to 20,685 ppm, which is 2 s in the run. Their second estimate of the clock was taken while the network was overloaded, and `path_asymmetry: 2ms` made the lab trust it.
The checker then moved those hosts' records by up to 2 s. The six examples of those counters are switches of site 0, which has all three hosts. The others were not traced, so a real wrong answer among them is not excluded.

**Fix.** A second estimate is dropped if its round trip has grown by more than the drift that it would correct. The report lists that host under `without_drift`.

**Test.** `TestQueuedExchangesGiveNoDrift`.
