# `vm pause` directly after `vm prepare` loses frames

**Promise:** H8.

**Trigger:** a migration between sites, with 40 ms of one-way delay on the tunnels. `vm pause` follows as soon as `vm prepare` has returned. A guest of the destination rack sends to the VM. No fault; default settings.

**Expected:** no unicast frame is lost.

**Got:** 3 to 9 frames per migration are lost at about 220 frames/s: those in flight at the pause.

**Runs:** 3 of 3, each with 3 migrations. It also showed in 4 runs under load with a round trip of 40 or 60 ms. Control (pause 0.5 s later): 3 of 3 pass.

**Cause:** those frames left before their rack knew of the migration, so the source's egress retains the copy. After the `Nack`, `forwardToTarget` (internal/edge/forwarding/migration.go:121) finds that the target is the frame's source rack, and split horizon drops it (unicast.go:72). Neither `prepare` nor `pause` waits for anything.

**Fix:** `PauseVM` (internal/rack/migration.go) takes effect, and answers, no earlier than the longest round trip after `PrepareDeparture`.

**Same mistake:** `Migration` datagrams are not acknowledged, so a pause can also precede the source switch's knowledge of it.

## Fix

Found by an independent tester (a model).

`pause` takes effect, and returns, no earlier than 500 ms after `prepare`, which exceeds any round trip between sites. The frames in flight cannot be saved otherwise: no switch may send one into the rack that it came from.

The wait [has since moved](early-detach-loses-frames.md) into `prepare`.

Cost: that wait, during which the guest still gets its frames.

Tests: `test/bugs/lifecycle/early-pause-loses-frames.py`.
