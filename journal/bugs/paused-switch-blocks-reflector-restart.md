# A paused switch makes `restart` wait for a healthy reflector's drain, and skip it

- **Promise:** O14, and "does not answer: it is skipped, and no other node waits for it" (docs/operations.md).
- **Trigger:** One switch gets SIGSTOP. Then `evpn restart --all` runs.
- **Expected:** Only that switch is skipped.
- **Got:** After `--settle-timeout`, rr-2 is skipped too: "10.0.0.1 has no other reflector to use". In an upgrade, that also holds back every rack process. No traffic is affected.
- **Runs:** 3 of 3. 0e3c786 has it too.
- **Control:** passes 2 of 2. The switch gets SIGKILL.
- **Cause:** The session outlasts the pause, so the reflector still lists it as an active feed. `waitForFeeds` (internal/ops/operator/drain.go) waits for each such peer, also one that the survey has found silent.

## Fix

A reflector's drain waits for no switch whose session is suspended and whose admin API does not answer. Go test: `TestReflectorDrainAwaitsNoPausedSwitch`.

Found by an independent tester (a model). `test/bugs/operator/paused_switch_blocks_reflector_restart.py` shows it.
