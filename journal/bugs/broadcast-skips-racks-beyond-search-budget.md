# In a partial partition, the same racks never get a broadcast

**Promises:** C3, C11, H18. K55 records one gap of 1.5 s without a cause; this one does not end.

**Trigger:** the source rack's switches lose their tunnels to the switches of 60 racks. Eight other switches can relay. A VM sends 2 broadcasts per second.

**Expected:** each rack gets a broadcast at least once per second.

**Got:** 45 of 60 racks get 0 of 30 broadcasts in 15 s. The other 15 get most.

**Runs:** 4 of 4. **Control** (no partition): passes 3 of 3.

**Cause:** one broadcast starts all searches in one instant, in the fixed order of `ListHostingRacks`. Each costs up to 11 of the 128 requests of `probeBudget` (internal/edge/paths/search.go:60). A later rack gets no search, so `routeBroadcast` drops its frame instead of holding it (internal/edge/forwarding/broadcast.go:93). The relay that the first racks find would serve the rest, but `lastRelay` expires after 400 ms, before the next broadcast.

**Fix:** hold the broadcast also when the budget is spent, as one entry with a list of racks. Let a held frame start a search for relays.

**Same mistake, not run:** sparse broadcasts to many racks whose only working switch is cut off, or whose records are stale.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/broadcast-skips-racks-beyond-search-budget.py` shows it.

Each rack without a path now has a search at once, whose round may wait for the budget, and the broadcast is held for it. One entry of the hold queue has up to 8 racks. The first relay that answers releases them all.
A held frame also starts searches for relays. A rack that cannot be held is named for its designated forwarder, unless that tunnel has failed. Either way each rack is named once.

**Cost:** more requests for sparse flows to unreachable racks, within the same budget. The script shows the fix.
