# A sibling's rejection makes a rack forget a deletion

Found by random simulation (`dense` seed 33001058), as `final_mismatches`.

**Trigger:** one switch accepts the deletion of a managed VM. Its sibling, which has the tombstone by then, rejects it. Every node with that tombstone then restarts without it, and a paused switch returns with the address.

**Got:** the address stays until it ages out.

**Cause:** the rack released a retained deletion at any rejection, so it did not repeat it.

## Fix

A rejection by the rack's own tombstone, of the same sequence number, keeps the deletion. Test: `TestRetainedDeletionOutlastsOnlyItsOwnTombstone`.
