# A restarted switch that does not know its cut-off sibling withdraws every address of a working rack

**Promise:** B4, B5, C18; docs/protocol.md (Aging): "A rack whose switches are silent keeps them".

**Trigger:** a rack has two switches. The first one's link is down, and the second has no reflector but forwards. All reflectors and the first switch restart, with their disks. That state lasts for `address_timeout` + 1.5 s.

**Expected:** the running VM keeps its acknowledged address, and gets its frames through the second switch.

**Got:** its address is withdrawn on the reflectors and the remote switches, and it gets 0 of 20 broadcasts; it got all before the timeout. By the code, unicast ends when the tombstone is collected.

**Runs:** 3 of 3. Control (only the reflectors restart): 0 of 2.

**Cause:** the reflectors have lost the sibling's attachment, which is on no disk. So the restarted switch is the rack's only member, and `IsKnownUnattached` (internal/edge/paths/members.go) is true. `ageAddress` (internal/edge/learning/aging.go) then withdraws without a probe. The reflectors' configuration lists the sibling for that rack.

**Fix:** store attachments. Or give each configured link without a record an untested one.

**Same mistake:** removed-link-stays-after-reflector-restart and restarts-forget-cut-off-rack. `HasUnreachableMember` misses the sibling too, so timeouts do not wait for its claims; not run.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/forgotten-sibling-times-out-live-rack.py` shows it.

The reflectors' configuration lists every link, but they wrote a placeholder only for a rack without any record. `replaceLostAttachments` now writes one for each configured link without a record, if its rack has addresses.
It is down and untested, so the rack is not known to be unattached, and a path search asks that switch.

Storing attachments would also restore their state, but needs a new store format. Copies from other switches would let one switch write another's endpoint.
Cost: `show es` lists the link of a switch that has never connected as down.
