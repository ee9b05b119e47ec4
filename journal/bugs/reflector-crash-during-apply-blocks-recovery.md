# reflector_crash_during_apply_blocks_recovery

- **Promise:** C30, C31, O20.
- **Trigger:** rr-1 is killed while a plain `config apply -i` moves a link, and starts again.
- **Expected:** rr-1 serves, and a restarted switch serves within 10 s.
- **Got:** rr-1 does not serve after 15 s. Neither does a restarted switch that the change does not concern.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. rr-1 is killed after the apply has ended.
- **Cause:** The add phase is not saved (internal/daemon/reload.go:95), and reflectors save last (internal/ops/operator/apply.go, `Run`). The restarted reflector rejects the switch with the new link (internal/reflector/peers.go:290), and awaits it without a limit, as in skipped_reflector_blocks_every_recovery.
- **Suggested fix:** That find's fix. Also save the add phase's configuration.
- **Same mistake:** Any apply that stops at a failure, followed later by a reflector restart. By the code, a switch that restarts then also loses a link that it has gained.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/reflector_crash_during_apply_blocks_recovery.py` shows it.

The wait for a refused switch had no bound: see [refused-switch-blocks-recovery](refused-switch-blocks-recovery.md).
