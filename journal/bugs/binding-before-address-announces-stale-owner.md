# A binding that overtakes its address announces an earlier owner

**Found** by random simulation: `--focus timers --routing --ip-reuse`, seed 991000901. Rule: no former owner is announced.

**How it showed:** an IP passed through four VMs during a partition. The first was unmanaged, so its route outlived it. At the heal the last one's binding arrived 0.2 ms before its address.
Three switches announced the first VM to their racks, and no correction followed.

**Cause:** without the binding's address, the stale route was the owner. `IsLatestClaim` compared it only with other addresses, and `isSuccessor` dated it by the other MAC's binding.

**Fix:** a later live binding of another MAC makes a route not the latest claim, so the comparison waits for that address. An owner is dated by its own records.

**Test:** `TestBindingBeforeItsAddressAnnouncesNoEarlierOwner`.
