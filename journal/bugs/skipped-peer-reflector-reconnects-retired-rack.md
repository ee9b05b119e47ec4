# A skipped peer of a retired reflector reconnects a retired rack
**Promise:** S1, C21, O8. Found by a tester (a model).

**Showed:** a rack's process, its switch and a reflector of that switch are retired together, as the refusal advises. Another reflector, which serves only other switches, is down and skipped.
The VNI goes to a tenant in another rack. The four boot with their old files. After 4 s a guest of the retired rack and the next tenant exchange datagrams. c4f755eb fails too.

**Cause, by reading:** `listOutdatedNodes` names the silent switches of the retired reflector, but not its silent peers. The skipped reflector accepts the retired one, and passes the retired switch's links to its own switches, which then accept its frames again.

**Fix:** the refusal names every silent reflector, and the silent switches of each.

**Test:** `storage/skipped_peer_reflector_reconnects_retired_rack`.
