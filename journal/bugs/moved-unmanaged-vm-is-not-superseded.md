# An unmanaged VM that moves during an outage of its source rack never becomes `superseded`

- **Promise:** H12, H10, B3.
- **Trigger:** A prepared migration of an unmanaged VM finishes while (a) both switches of the source rack are down, or (b) the source's rack process is down. They then restart.
- **Expected:** The source port becomes `superseded`, and its neighbors reach the VM.
- **Got:** 10 s later: (a) the source is `durable`, and a neighbor gets 0 of 30 ping replies, although its switch has the new location; (b) the source is `pending`.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No outage. Passes 3 of 3.
- **Cause:** The rack's repeated announcement starts a `purposeLearn` task, but only `purposeReclaim` probes carry `IsSuperseded` (internal/edge/learning/probe.go:129). The rack also ignores that flag unless `isAccepted` (internal/rack/probes.go:74), which a restored VM is not.
- **Suggested fix:** Set `IsSuperseded` on each probe whose record is in another rack and newer than the guest's last frame. Honor it for a restored VM.
- **Other places:** Further MACs take the same path. Outages under 1 s: see short_outage_keeps_moved_mac_local.

## Fix

A switch whose probe is unanswered tells the rack when another rack claimed the address. The rack supersedes a stay that began before that, accepted or not, and a restart keeps the start of the stay ([rack-notices](../rack-notices.md)).

Tests: `test/bugs/lifecycle/moved_unmanaged_vm_is_not_superseded.py`, `TestRestoredEmulatedVMClaimsNothingBeforeNotice`, `TestLifecycleModel`.

Found by an independent tester (a model).
