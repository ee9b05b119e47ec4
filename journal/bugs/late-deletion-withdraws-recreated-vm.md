# A returning rack's deletion withdraws a later VM that reuses the MAC with a lower sequence

Found by an independent tester (a model).

**Promise:** C16, C18, H13. docs/hosts.md permits the numbers: "Counting 1, 2, 3 is enough".

**Trigger:** a rack has no link. Its managed VM with sequence 5 is detached. The address times out, and the tombstone is collected: about 15 minutes by default.
A new VM with that MAC and sequence 1 becomes `durable` in another rack. The first rack's link returns.

**Expected:** the new location stays.

**Got:** every node withdraws the address, and the new VM's port becomes `superseded`. It stays so while the guest sends nothing, 6 s in the script. A guest that answers the rack's probe should take it back at once. An emulated VM did after 2 ms.

**Runs:** 3 of 3. The control uses sequence 6, and exits 0 (2 of 2).

**Cause:** `receiveAnnouncement` (internal/edge/learning/learn.go) advertises a deletion whenever its version is higher. It does not compare the claim times, although the deletion's is below the floor and below that of the live record.
`admitAddress` and `isLaterClaim` make that comparison for copies.

**Same mistake:** with `tombstone_retention` under 5 minutes, an accepted deletion that the rack repeats after any link comes up. Not run.

**0e3c786:** has it (1 run).

## Fix

A reflector acknowledges such a route without merging it (`isEarlierWithdrawal`). The switch cannot decide that, because it may not have the tenant segment yet.
A collectable tombstone in a copy had the same effect, and is refused by the same rule.

Tests: `test/bugs/recovery/late_deletion_withdraws_recreated_vm.py`, `TestWithdrawalFromBeforeTheFloorKeepsALaterVM`.
