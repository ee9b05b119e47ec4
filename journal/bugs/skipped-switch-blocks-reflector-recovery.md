# skipped_switch_blocks_reflector_recovery

- **Promise:** C30, B3, O6; incidents.md: "apply the inventory again once they are back".
- **Trigger:** leaf-1 is down while one of its racks is retired. It returns with its old file. Then each reflector restarts, 15 s apart.
- **Expected:** The reflectors serve, and a second apply repairs leaf-1.
- **Got:** leaf-1 gets no session, so it serves none of its remaining racks. Neither restarted reflector serves (`source_awaited`). A move that needs a join is not learned by its new switch. `config apply -i` exits 2, "no reflector is serving".
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The rack is not retired.
- **Cause:** internal/reflector/peers.go:290 rejects the whole session for one rack. internal/edge/feeds/feed.go:119 does not count that as a refusal, so contact probes are answered and leaf-1 is never skipped. internal/ops/operator/apply.go:235 then blocks the repair.
- **Suggested fix:** As in skipped_reflector_blocks_every_recovery. A starting switch must also raise its other links while one rack is withheld.
- **Same mistake:** Any link removal by `config apply --skip-unreachable`.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/skipped_switch_blocks_reflector_recovery.py` shows it.

The wait for a refused switch had no bound: see [refused-switch-blocks-recovery](refused-switch-blocks-recovery.md).
