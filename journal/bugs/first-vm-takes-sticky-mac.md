# The first VM of a tenant segment at a switch takes a third party's sticky MAC

**Promise:** X11, H10.

**Trigger:** a managed VM with a third party's sticky MAC is attached in a rack whose switches do not import the tenant segment yet. No fault.

**Expected:** the address stays with the third party, and the VM is not `durable`.

**Got:** another switch points to the VM's rack for 1.0 s, until the gateway corrects it. The VM is still `durable` after 6 s, although the address is in the third party's rack.

**Runs:** 4 of 4. **Control** (the rack already has a VM in the tenant segment): passes, 2 of 2.

**Cause:** only switches test for a sticky address, in their own table (internal/edge/learning/learn.go:247), which is empty during the join. `completeClaim` (internal/reflector/addresses.go:74) accepts and acknowledges the claim.

**Fix (untested):** refuse a claim on a live sticky address in `completeClaim`, or hold the advertisement until the join is complete.

**Elsewhere:** detach_withdraws_sticky_address; sticky_withdrawal_leaves_vm_unknown explains the lasting `durable`.

## Fix

A reflector refuses a route that would replace another rack's sticky address. A switch reports a route accepted only if its table then has the address in that rack.

Tests: `test/bugs/lifecycle/first_vm_takes_sticky_mac.py`, `TestRouteDoesNotReplaceStickyAddress`.

Found by an independent tester (a model).
