# A rolling restart of two gateways stops all traffic with third parties

Found by an independent tester (a model). `test/bugs/operator/rolling_restart_disconnects_speaker.py` shows it.

- **Promise:** O13 and `restart --help` ("Each batch must be as healthy as before when the next starts"), with the redundancy of X14. docs/operations.md says that a drain does not tell speakers, but not that a restart ends both of their sessions.
- **Trigger:** no fault. FRR has the documented configuration, with `timers connect 1` and a session to each of two gateways. The operator runs `evpn restart reflector-1 reflector-2`, as `--all` does.
- **Expected:** FRR keeps one session at all times, and no datagram is lost.
- **Got:** the second gateway restarts before FRR has reconnected to the first. Unicast stops in both directions for 1.2 s, and FRR's broadcasts for 1.45 s. The command exits 0 without a warning. By the code, a speaker that reconnects more slowly lengthens the outage, and its addresses are then withdrawn.
- **Runs:** 6 of 6. **Control** (two commands, and a wait for FRR in between): no loss, 2 of 2.
- **Released build (0e3c786):** fails too.
- **Cause (from the code):** a reflector is settled whatever its standard sessions are (internal/reflector/inspect.go), and internal/ops/operator/restart.go does not look at them. Plain reflector clients are affected in the same way.

## Fix

A second tester found the same. `restart` notes a reflector's standard speakers, and afterwards waits until each has a session on which both tables are exchanged. `/v1/peers` shows the speaker's direction as `receiving`.

Cost: the restart of a reflector takes as long as its slowest speaker needs to reconnect, and 30 s more for one that sends no End-of-RIB. After `--settle-timeout` it fails.
