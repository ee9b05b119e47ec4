# A switch's history lacks an address that its table has

- **Found by** random simulation: `dense` seed 992100263 with `import: on_demand`, in 2 of 6 timing streams, as `final_mismatches`.
- **Cause:** the table had got the record while its lookup was pending. The lookup then ended without one, and the switch reported an absence to its observer. Forwarding was right.
- **Fix:** it reports an absence only if the table has no location. The same 6 streams then have no mismatch.

That seed's `lost_addresses` remain: [a rack denies a VM that has moved](../indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved), 1 ms before the route of its next rack.

Test: `TestEmptyAnswerToALookupHidesNoRecordFromTheObserver`.
