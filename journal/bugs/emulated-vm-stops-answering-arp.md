# A VM without a device stops answering local ARP after its IP was briefly shared

- **Promise:** H16, H17.
- **Trigger:** A second VM without a device is attached with the first one's IP in the same rack, and detached again.
- **Expected:** The first VM answers ARP.
- **Got:** A guest of that rack gets 0 replies to 10 requests. One in another rack gets 10.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The second VM has another IP. Passes 3 of 3.
- **Cause:** `byIP` has one slot per IP. `insert` overwrites it (internal/rack/vms.go:153), and `markDeleted` (line 165) deletes it without restoring the earlier owner. The switch leaves a request from the owner's rack to the rack.
- **Suggested fix:** Keep every hosted VM of an IP in the index.
- **Other places:** `searchIP` (internal/rack/probes.go) uses the same index.

## Fix

The index holds every emulated VM of an IP, and no VM with a port. The latest active one answers.

Tests: `test/bugs/forwarding/emulated_vm_stops_answering_arp.py`, `TestSharedIPKeepsAnOwnerUntilTheLastLeaves`.

Found by an independent tester (a model).
