# A rack that one start omits loses its VMs

**Promise:** H20. **Found** by a reviewer (a model), as the cost of a fix; then shown on real processes.

**Showed:** after one start without the entry of a rack, the right file brought back none of its VMs.

**Cause:** the returning ID was taken for a new rack, and its records were archived where no command read them.

**Fix:** that start fails and changes nothing; see [the decision](../dormant-racks.md).

**Tests:** `storage/omitted_rack_loses_vms`, `TestStartWithoutRackKeepsItsVMs`.
