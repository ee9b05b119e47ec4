# concurrent_drains_take_last_link

- **Promise:** O10, O11.
- **Trigger:** `evpn drain` of both switches of a rack starts at the same time, without `--force`.
- **Expected:** One exits 1.
- **Got:** Both exit 0, within the first few attempts. Each result says that its switch can be stopped.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The commands start 300 ms apart, 25 times per run.
- **Cause:** internal/daemon/drain.go:117 to 120 checks only the switch's own view, and `waitForDrain` (internal/operator/maintenance.go) does not check again.
- **Suggested fix:** After the 500 ms wait, verify that each rack has another link that is up. Otherwise undo the drain and exit 1.
- **Same mistake:** `restart` uses the same function, so it also misses a sibling that dies during the wait.

## Status

Found by an independent tester (a model). `test/bugs/operator/concurrent_drains_take_last_link.py` shows it. Open.
