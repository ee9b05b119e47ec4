# With a switch that has never run, the VMs of a fabric's first start do not age out

Found by an independent tester (a model).

**Promise:** C33. No reflector is absent, and no table was lost.

**Trigger:** a new fabric lists a switch that has never run. An unmanaged VM already runs when the nodes start, and the second reflector starts 0.3 s after the first. The VM is then deleted.

**Expected:** the address times out within 1.25 × `address_timeout` + 2 s, here 4.5 s.

**Got:** it is live after 22.5 s. By the code that lasts until the reflectors have run for an hour. The addresses of a dead rack stay too, managed or not (1 run each).

**Runs:** 3 of 3 exit 1. The control attaches the VM 3 s after the fabric serves, and exits 0 (2 of 2).

**Cause:** as in [new-history-keeps-deleted-address](new-history-keeps-deleted-address.md), a new history is reported as lost at `servingSince`. The claim precedes that time on some reflector,
so `hasLatestNumber` (internal/edge/learning/aging.go) permits no timeout. `HasOutlastedOutage` does not apply, because the table is verified after that time.
[The earlier fix](absent-switch-stops-collection-in-new-fabric.md) notes that earlier records do not time out. The known issues do not list it.

**0e3c786:** has it (1 run).

## Fix

Only an earlier incarnation can have lost a record. A new history is now reported as lost at the start of the last reflector, and not at the end of the recovery.

Tests: `test/bugs/recovery/new_history_suspends_aging.py`, `TestNewHistoryIsLostAtTheStartOfTheLastReflector`.

## Still open

A managed VM has the claim time of its rack, which can precede every reflector's start. If that rack fails, the address stays for up to an hour.
Test: `test/bugs/recovery/new_history_keeps_managed_vm_of_dead_rack.py`.
