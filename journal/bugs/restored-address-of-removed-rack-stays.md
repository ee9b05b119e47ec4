# restored_address_of_removed_rack_stays

- **Promise:** O5: a VM deleted after the backup returns until `address_timeout`.
- **Trigger:** After a backup, a VM is deleted and its rack is removed from the inventory. All nodes are lost. The backup is restored under the current inventory.
- **Expected:** The address ends after `address_timeout`, here 3 s.
- **Got:** It is live after 25 s, every node is settled, and `locate` exits 0. The same holds after `retire`.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The rack stays in the inventory.
- **Cause:** Only a rack's own switches age its addresses. internal/reflector/orphans.go handles only third-party racks.
- **Suggested fix:** Time out the addresses of a rack that no reflector is configured with, or make `restore` name such racks and document `retire --rack`.
- **Same mistake:** By the code, `checkRemovals` does not see the rack either, because it has no attachments.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/restored_address_of_removed_rack_stays.py` shows it.

Attachments are not stored, so after a restore nothing told a removed rack from one whose switches are stopped, and only the reflectors of its site have it in their files.
Those now publish a placeholder attachment (down, untested, sequence number 1) for a rack that has addresses and no attachment. A rack that still has none 6 s after every reflector serves is in no file, and its addresses
time out (`reflector/unattached.go`). A timeout, unlike a deletion, lets a VM that does exist reclaim its address.

A first version also published placeholders for connected switches, which added a batch in `TestStandbyFeedWaitsLongestInAHealthyFabric`. A switch that is ready speaks for itself.
`reflector.TestAddressesOfRackWithoutAttachmentTimeOutUnlessItIsConfigured` shows it. Cost: one pass over the rack IDs every 1.5 s.
