# `vm prepare` onto a superseded port succeeds, but queues nothing

- **Promise:** H8, H7.
- **Trigger:** An unmanaged VM migrates from rack 1 to 2, and the old port is not detached. It then migrates back to the same interface, with `prepare` and `pause`.
- **Expected:** No unicast frame is lost, or `prepare` fails.
- **Got:** `prepare` prints "prepared in rack 1", but the state stays `superseded`. 0 of the 100 frames sent during the pause arrive.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The old port is detached first: 100 of 100. Passes 3 of 3.
- **Cause:** `compareRequest` (internal/daemon/vms.go:171) treats the inactive attach as a repeat, because an unmanaged VM has no sequence. `resetMigrations` (internal/rack/migration.go) creates a queue only for a prepared port.
- **Suggested fix:** Let `prepare` replace a superseded port by an inactive one, or fail unless the destination is `inactive` afterwards.
- **Other places:** None found.

## Fix

Found by an independent tester (a model).

`vm prepare` detaches a superseded port of the destination first. In the API, an inactive attach replaces one, unless it may be the repetition of that port's own attach.

Tests: `test/bugs/lifecycle/prepare_on_superseded_port_loses_frames.py`.
