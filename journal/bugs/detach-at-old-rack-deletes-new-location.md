# Detaching a failed VM withdraws its newer location

**Promise:** C16, B3, B4.

**Trigger:** plain use. A managed VM with sequence 100 loses its device in rack 1. The orchestrator starts it in rack 2 with 101, where it becomes durable. Then it detaches the failed VM in rack 1, as docs/hosts.md advises.

**Expected:** the address stays in rack 2.

**Got:** the change log is (100, rack 1), (101, rack 2), (101, rack 1, withdrawn), (102, rack 2). The address is withdrawn in the whole fabric until rack 2's switches probe it again. While they have no reflector, it stays withdrawn (observed for 3 s). The orchestrator's number is also replaced.

**Runs:** 4 of 4. Control (new sequence 102): 0 of 3.

**Cause:** `DeleteVM` increments the number (internal/rack/vms.go:316), although docs/protocol.md says "A withdrawal keeps the number". That is the number of the next stay, and a tombstone wins a tie (`Address.Supersedes`). A failed VM answers no probe, so it never becomes `superseded`.

**Fix:** withdraw under the stay's own number, and mark a deletion's verdict by a flag.

**Same mistake:** a plain detach of an active source whose rack has no link during the migration; not run.

## Status

Found by an independent tester (a model). `test/bugs/durability/detach-at-old-rack-deletes-new-location.py` shows it. Open.
