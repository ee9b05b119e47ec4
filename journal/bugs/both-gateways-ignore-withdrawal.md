# Two gateways ignore a host's withdrawal and its next location for 20 s

Found by an independent tester (a model). `test/bugs/gateway/both_gateways_ignore_withdrawal.py` shows it.

- **Promise:** X11, B3. docs/third-party-switches.md: "Every speaker's path of a route counts"; the writer of a record withdraws it at once.
- **Trigger:** no fault. Two gateways have every session, and two sessions lag by 100 ms once. A host starts at VTEP 20 and moves to VTEP 21. reflector-1 reads the MAC route and the MAC/IP route of VTEP 21 separately, and reflector-2 reads them together, later. After 3 s, VTEP 21 withdraws the host and VTEP 20 advertises it without MAC Mobility.
- **Expected:** the record gets the IP, and is in rack 920 within 1 s of the last move.
- **Got:** the record has no IP. It then stays in rack 921, which has no route, for 17 s (20 s after the race) with a KEEPALIVE every second. With one every 30 s, the wrong record lasted 40 s.
- **Runs:** 3 of 3. A random workload with up to 30 ms of jitter per session gave the wrong IP in 3 of 5 runs of 50 to 80 s, once without any fault. **Control** (no lag): passes.
- **Released build (0e3c786):** passes. This is a regression.
- **Cause (from the code):** `noteEvidence` (internal/interop/gateway/evidence.go) does not clear `overwrittenAt` when this gateway itself replaces the other gateway's record. reflector-1 has the entry from reflector-2's record of rack 920, and writes the move. At the MAC/IP route, `getContradictionTime` finds that the paths do not match its own record, and returns the old time. reflector-2 cannot explain that record either. Each takes the other for the writer, so `hasEveryRoute` is false at both for `maxSpeakerLag`, for every change that does not raise the MAC Mobility number.

## Fix

A gateway's own write ends the contradiction of the record that it replaces. So the writer of the newest record never waits. `gateway.TestGatewayWithdrawsItsOwnRecordThatReplacedAnothers` shows it too.
