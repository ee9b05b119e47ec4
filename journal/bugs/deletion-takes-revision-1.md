# A rejected deletion takes the revision 1, and withdraws nothing

Found by random simulation: the `dense` seeds 72018462 and 72001941. 0e3c786 has no revisions.

**Got:** a managed VM moves and is deleted before its route is accepted. Its former location stays in every table.

**Cause:** after a rejection of its own version, the rack added 1 to the deletion's revision. A stay that is numbered by the clock has the revision 0, so its claim time became 1 ns.
The reflectors took that for the withdrawal of a much earlier VM with the same MAC, and ignored it.

**Fix:** a revision is a claim time, so `getNextRevision` counts from that. The rejection of a live VM already did.

**Tests:** `TestRejectedDeletionWithoutRevisionKeepsItsClaimTime`, and `journal/open/deletion-with-revision-1*.yaml`.
