# Detaching a failed VM withdraws its newer location

**Promise:** C16, B3, B4.

**Trigger:** plain use. A managed VM with sequence 100 loses its device in rack 1. The orchestrator starts it in rack 2 with 101, where it becomes durable. Then it detaches the failed VM in rack 1, as docs/hosts.md advises.

**Expected:** the address stays in rack 2.

**Got:** the change log is (100, rack 1), (101, rack 2), (101, rack 1, withdrawn), (102, rack 2). The address is withdrawn in the whole fabric until rack 2's switches probe it again. While they have no reflector, it stays withdrawn (observed for 3 s). The orchestrator's number is also replaced.

**Runs:** 4 of 4. Control (new sequence 102): 0 of 3.

**Cause:** `DeleteVM` increments the number (internal/rack/vms.go:316), although docs/protocol.md says "A withdrawal keeps the number". That is the number of the next stay, and a tombstone wins a tie (`Address.Supersedes`). A failed VM answers no probe, so it never becomes `superseded`.

**Fix:** withdraw under the stay's own number, and mark a deletion's verdict by a flag.

**Same mistake:** a plain detach of an active source whose rack has no link during the migration; not run.


## Second report: Consecutive sequence numbers let an old rack delete and override a newer location

- **Promise:** C16, C14, B3.
- **Trigger:** An orchestrator numbers a managed VM's locations 1, 2, 3. The VM fails in rack 1 and starts in rack 2 with 2. The failed VM is detached. The guest later stops, and is attached in rack 3 with 3.
- **Expected:** The detach leaves location 2 alone, and location 3 wins.
- **Got:** Rack 1's tombstone replaces the live location, for about 2 ms. Rack 2 recovers by silently taking number 3. After the attach in rack 3, rack 2's stopped guest takes the address back. 5 s later it is still there, and rack 3, whose guest is idle, is `superseded`.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** Numbers 10, 20, 30. Passes 3 of 3.
- **Cause:** `DeleteVM` (internal/rack/vms.go:316) uses its number plus 1, and a tombstone wins a tie. `handleRejection` (internal/rack/activity.go:95-98) raises an equal number without evidence from the guest, even against a live route of another rack.
- **Suggested fix:** Keep the rack's own increments out of the orchestrator's range, for example in a separate field. Or withdraw under the stay's own number, and treat an equal live number of another rack as supersession.
- **Other places:** The CLI's `prepare` adds 2 for this reason, but the API documents only "above". A timeout or `MayHaveExpired` also raises the number.

`test/bugs/lifecycle/detach_at_old_rack_deletes_new_location.py` shows it.

## Fix

A deletion keeps the version of its stay, and a flag marks its verdict. No rack adds to a sequence number any more. [rack-revisions](../rack-revisions.md) has the design and its cost.

Tests: `test/bugs/lifecycle/detach-at-old-rack-deletes-new-location.py`, `TestDeletionEndsOnlyWithItsOwnVerdict`, `TestLifecycleModel`.

Found by an independent tester (a model).
