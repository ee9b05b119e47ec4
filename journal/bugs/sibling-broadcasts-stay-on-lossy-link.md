# Broadcasts from a rack on the same two switches stay on a lossy link

**Promise:** C10 ("avoid a lossy one"). docs/protocol.md says that an egress does not redirect to the ingress, but no guarantee lists this limit.

**Trigger:** two racks share their two switches. The link of the destination's designated forwarder loses 20% of its packets. The other link has no fault.

**Expected:** broadcasts move to the good link.

**Got:** the senders that hash to the other switch lose 14 to 20% of 800 broadcasts in 8 s. That ingress itself has the good link.

**Runs:** 4 of 4. **Control** (the senders are behind other switches): passes 3 of 3.

**Cause:** the ingress tunnels to the elected forwarder (internal/edge/forwarding/broadcast.go:86), and sees only that tunnel's health. The forwarder knows that its link is `Lossy`, but may not return the frame (internal/edge/paths/steering.go:32). `ReportBadLink` (search.go:154) reports only a link that is not `IsGood`, so the ingress does not learn of the loss.

**Fix:** report a lossy or silent link to the sender whenever the frame cannot be redirected.

**Same mistake, not run:** frames that have used their redirection at a relay.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/sibling-broadcasts-stay-on-lossy-link.py` shows it.

An egress whose link is lossy answers a frame with a `PathReply` that has the flag 0x10, if the sender is a sibling or the frame has been redirected. The sender then steers as for a lossy tunnel,
and asks once a second until a reply lacks the flag (internal/edge/paths/lossylinks.go).

The first attempt kept the report in the rack's path search. A search prefers the switch's own link for 2 s after its end, so broadcasts returned to the designated forwarder too late for the convergence rule.

**Cost:** one reply per frame while the frames cannot leave the link. An older switch ignores the flag. The script shows the fix.
