# concurrent_drains_take_last_link

- **Promise:** O10, O11.
- **Trigger:** `evpn drain` of both switches of a rack starts at the same time, without `--force`.
- **Expected:** One exits 1.
- **Got:** Both exit 0, within the first few attempts. Each result says that its switch can be stopped.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The commands start 300 ms apart, 25 times per run.
- **Cause:** internal/daemon/drain.go:117 to 120 checks only the switch's own view, and `waitForDrain` (internal/ops/operator/maintenance.go) does not check again.
- **Suggested fix:** After the 500 ms wait, verify that each rack has another link that is up. Otherwise undo the drain and exit 1.
- **Same mistake:** `restart` uses the same function, so it also misses a sibling that dies during the wait.

## Fix

Once the fabric has followed, the command repeats its request, so the switch checks for a last link again. Of two concurrent drains, the one that checks last has heard of the other. A refusal undoes the drain.
`restart` and `config apply` use the same function. Cost: both of two simultaneous drains may be refused, and the rack's links are all standby, and still forward, for about a second.

Found by an independent tester (a model). `test/bugs/operator/concurrent_drains_take_last_link.py` shows it.
