# skipped_reflector_blocks_every_recovery

- **Promise:** C31, C30, B3, O19; incidents.md: "If the machine will come back, do nothing".
- **Trigger:** rr-1 is down. `config apply -i --skip-unreachable` adds one link. rr-1 returns with its old file.
- **Expected:** Restarted nodes serve within 10 s. A second apply repairs rr-1.
- **Got:** rr-1 never serves. A restarted switch that the change does not concern never serves, and keeps its links down. A restarted rr-2 never serves. A move that needs a join is then not learned by its new switch. `config apply -i` exits 2, "no reflector is serving", so it cannot repair the fabric.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The apply changes only `address_timeout`.
- **Cause:** internal/reflector/peers.go:290 closes the session at the first Hello with a rack that is not permitted. That is after the session has started, so internal/edge/feeds/feed.go:119 records no refusal. Both ends keep answering contact probes (internal/link/peering/contact.go:88). The source is neither flushed nor skipped, and every round waits for it. internal/ops/operator/apply.go:235 needs a serving reflector even for additions.
- **Suggested fix:** Accept the session and withhold only that rack, as `grantRacks` does later; or count the rejection as a refusal. Let apply add without a serving reflector.
- **Same mistake:** skipped_switch_blocks_reflector_recovery, reflector_crash_during_apply_blocks_recovery, apply_needs_serving_reflector. Untested: any repeated Cease after OPEN, such as `addresses_per_rack`.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/skipped_reflector_blocks_every_recovery.py` shows it.

The wait for a refused switch had no bound: see [refused-switch-blocks-recovery](refused-switch-blocks-recovery.md).
