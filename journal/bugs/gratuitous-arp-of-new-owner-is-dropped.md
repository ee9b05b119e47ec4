# The gratuitous ARP of a reused IP does not reach a client that has migrated

- **Promise:** H17, H18.
- **Trigger:** A client with a cached neighbor migrates to another rack. The neighbor is deleted, and a new VM with its IP and another MAC boots in a further rack and sends 5 gratuitous ARPs. No fault.
- **Expected:** The gratuitous ARP is flooded, or the switches announce the new owner.
- **Got:** The client keeps the deleted MAC, and gets 0 of 30 ping replies. Only its own cache timeout can end this. The owner is not silent, unlike in K22.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The client does not migrate. Passes 3 of 3.
- **Cause:** The ingress drops a gratuitous ARP unless `mayHaveMoved` (internal/edge/ingress.go:40). That test and the correction at other switches both need the lazily built `owners` index (internal/edge/tenants/owners.go:60, 77). A switch that has answered no ARP request in the segment has none.
- **Suggested fix:** Flood each gratuitous ARP that a guest sent itself, and suppress only the rack's synthetic ones.
- **Other places:** By reading: a restarted switch has no index either, and `replaceOwner` discards it. `forwardWithoutLearning` drops every gratuitous ARP.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/gratuitous_arp_of_new_owner_is_dropped.py` shows it.

No table can tell whether some guest has cached another owner, so a switch floods each gratuitous ARP that a guest has sent itself, also while it has no table.
The rack marks the frames of its ports with the flag 0x04 of `LinkFrame`. The announcements that a rack sends for its VMs are consumed as before.

**Cost:** these frames count against `broadcast_rate`. An older switch ignores the flag and an older rack does not set it, so the fix applies once both run this build. The script shows the fix.
