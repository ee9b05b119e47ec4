# A reflector 300 ms of round trip from its switches does not serve after a restart

Found by an independent tester (a model). `test/bugs/recovery/distant-reflector-never-serves-after-restart.py` shows it.

- **Promise:** C30, C32. `tuning.MaxRoundTrip`, the longest supported round trip, is 450 ms.
- **Trigger:** reflector 2 has failed. Reflector 1, 320 ms of round trip from the switches without loss, restarts with its disk.
- **Got:** the switches close each new session with "the stream has been behind". The reflector does not serve within 20 s, and a new VM is not learned. With one site, it served after 3.7 s at 280 ms, after 9 s at 290 ms, and not within 42 s at 300 ms.
- **Runs:** 3 of 3 fail. `--control`, whose sessions began before the delay, passes (1 run).
- **Earlier builds, 1 run each:** 0e3c786 and e34e8ac fail too, so this is no regression.
- **Cause:** `isStalled` (internal/link/peering/lag.go) took 250 ms without progress for a failed retransmission. A sender in slow start pauses for a round trip without any loss (inferred; no packets were captured).
  The path did not count as slow, because the Poll that measures it leaves after the pause has begun. At a round trip above 225 ms, its Final arrives after the timeout.
- **Fix:** the timeout is at least the session's shortest round trip plus one BFD interval. The OPEN exchange gives the first sample, at both ends. Clock samples and Finals lower it.
  A sample above `tuning.MaxRoundTrip` is ignored. A first version counted it as 450 ms, and failed `journal/open/dial-behind-ended-delay.yaml` in 10 timing streams.
- **Cost:** at a round trip above 200 ms, a stalled stream is replaced after up to 500 ms instead of 250 ms. The same holds on a fast path after a delayed OPEN exchange, until the first clock sample or the answer to the first Poll.
- **Tests:** the script, and `TestStallTimeoutExceedsRoundTrip`. The script also passes at 440 ms, with and without reflector 2 (1 run each). In those runs, on a busy host, a node still closed up to one session as stalled.
- **Simulation of the first version:** of seeds 1 to 2,000, 4 of `loss` and 3 of `extreme` miss a deadline, and none has a wrong answer. Five of them fail alike on 9b0f4c1. `loss` seeds 355 and 787 (`late_moves`) pass without the fix; their scenarios fail in 0 and 1 of 60 other timing streams, both with and without it.
