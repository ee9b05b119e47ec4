# A reused rack ID gets the retired rack's VMs

**Promise:** S1, C21, O8. **Found** by a reviewer (a model), by reading; then shown on real processes.

**Showed:** a guest of a retired rack and the VNI's next tenant exchanged 20 of 20 datagrams in each direction, and a deleted VM was live. Either the first start after the retirement already had the new rack,
or the start that added it also dropped an empty rack.

**Cause:** nothing told a rack process of a retirement, so it guessed from its files.

**Fix:** `retired_racks`; see [the decision](../dormant-racks.md).

**Tests:** `storage/reused_rack_id_without_start_between`, `storage/reused_rack_id_replaces_empty_rack`, `TestReusedRackIDRestoresNoVM`.
