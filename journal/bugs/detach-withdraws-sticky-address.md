# Detaching a VM that was refused for a sticky MAC withdraws the third party's address

**Promise:** X11, C16, B4.

**Trigger:** a managed VM with a third party's sticky MAC is attached, never gets the address, and is detached. No fault.

**Expected:** the third party's address stays.

**Got:** it is withdrawn at another switch for 1.0 s, until the gateway corrects it.

**Runs:** 3 of 3. **Control** (no detach): passes, 2 of 2.

**Cause:** both sticky tests skip withdrawals (internal/edge/learning/learn.go:247, routes.go:17). The deletion has the VM's wall-clock number, which is above that of the import, and `completeClaim` (internal/reflector/addresses.go:74) lets it replace another rack's live record.

**Fix (untested):** let a switch's withdrawal replace only a record of its own rack.

**Elsewhere:** probably the same cause as the known `refused_attach_withdraws_live_address`. Rerun this script after that fix.

## Fix

A switch rejects the deletion of a sticky address. During a join the reflector does ([first-vm-takes-sticky-mac](first-vm-takes-sticky-mac.md)).

Tests: `test/bugs/lifecycle/detach_withdraws_sticky_address.py`, `TestRouteDoesNotReplaceStickyAddress`.

Found by an independent tester (a model).
