# The removal of a dead reflector lets a deleted address override the switches' tombstones

**Promise:** B3, C21. **Found** by a tester (a model), on real processes.

**Trigger:** that of [the fixed bug](deleted-address-overrides-tombstone.md), but the failed reflector is removed from the mesh, as by `evpn retire`, instead of returning with an empty disk.

**How it showed:** All 8 deleted addresses are live on the switches and on the remaining reflector, five address timeouts after the heal.

**Cause:** only a later process of the same reflector holds the watermark for its switches (`server_predecessor.go`). `Reflector.replaceMembers` deletes the Adjacency that lists them.

0.4 has the bug too. The fix does not list this case among what remains.

**Fix:** at the removal, a reflector awaits its own silent switches among those of the removed one's last Adjacency, for at most an hour (`AwaitSwitchesOf`). `TestSilentSwitchOfARemovedReflectorIsAwaited` covers that.

**Test:** `recovery/reflector_removal_overrides_tombstone`.
