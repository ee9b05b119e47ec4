# A withdrawal at a partitioned gateway deletes a newer location

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/partitioned_gateway_deletes_moved_vm.py` shows it.
- **Showed:** A host moved into the fabric while a gateway was cut off. The speaker withdrew its two routes one after the other, and the tombstone won after the heal (B3, B4).
- **Cause:** The first withdrawal changed only the IP, but was written with the present time as its version. The tombstone kept that version.

## Fix

A record's version is the time at which its path was advertised, or the previous version plus 1. `gateway.TestWithdrawalOfOnePathDoesNotAdvanceTheVersionToThePresent` shows it. No cost.
