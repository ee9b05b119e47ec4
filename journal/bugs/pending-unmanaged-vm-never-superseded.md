# An unmanaged guest that leaves while `pending` is never superseded

**Promise:** H12; B3 (traffic follows a move); docs/hosts.md, States.

**Trigger:** (a) an unmanaged guest moves while its rack process is stopped, and that process restarts. (b) It starts and moves on while its rack's switches have no reflector. Default settings.

**Expected:** the old port becomes `superseded`, and guests of that rack reach the VM.

**Got:** it is still `pending` 12 s later, and active. In (b), every frame from a guest of the old rack goes to the abandoned port.

**Runs:** 4 of 4, and in 3 runs with random faults. Control (managed guest): 3 of 3 pass.

**Cause:** internal/rack/probes.go:74 supersedes an unmanaged VM only if `isAccepted`, which a restored or unacknowledged stay never becomes. internal/edge/learning/probe.go:129 sets the superseded flag only for a reclaim, and not for the probes that follow an announcement.

**Fix:** flag every probe while the table names another rack. Supersede a pending port that leaves such probes unanswered; its next frame takes the address back.

**Same mistake:** `isRestored` is ignored for unmanaged VMs, so a restored one without a device takes its address back from the new rack (seen once; docs/hosts.md calls that a duplicate address).

## Fix

A switch whose probe is unanswered tells the rack when another rack claimed the address. The rack supersedes a stay that began before that, accepted or not, and a restart keeps the start of the stay ([rack-notices](../rack-notices.md)).

Tests: `test/bugs/lifecycle/pending-unmanaged-vm-never-superseded.py`, `TestRestoredEmulatedVMClaimsNothingBeforeNotice`, `TestLifecycleModel`.

Found by an independent tester (a model).
