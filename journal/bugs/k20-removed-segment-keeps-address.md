# K20: a detached VM keeps its address

Promise: H13, C32.

Trigger: `config apply` removes a tenant segment from a link; its managed VM is then detached.

Expected: a refused configuration, or no address after 12 s; convergence within 15 s.

Got: rack 1, even 15 s after the configuration is restored.

Runs: 2 of 2 exit 1. The control keeps the configuration: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

The row's lost refusal is not tested.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/k20_removed_segment_keeps_address.py` shows it.

The rack announced no deletion of a refused VM, and the switch would have dropped it. The rack now announces it if the VM was accepted before its refusal. A switch takes a deletion outside `segments`
only for a record of that same rack, under no higher number (`tenants/denied.go`), so the rack gains no power over other addresses.

Refusing the configuration was rejected: an operator must be able to shut a rack out. Tests: the script, `TestRackDeletesOnlyItsOwnAddressInADeniedSegment`.
