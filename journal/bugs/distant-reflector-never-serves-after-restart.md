# A reflector 300 ms of round trip from its switches does not serve after a restart

Found by an independent tester (a model). `test/bugs/history/distant-reflector-never-serves-after-restart.py` shows it.

- **Promise:** C30, C32. `tuning.MaxRoundTrip`, the longest supported round trip, is 450 ms.
- **Trigger:** reflector 2 has failed. Reflector 1, 320 ms of round trip from the switches without loss, restarts with its disk.
- **Got:** the switches close each new session with "the stream has been behind". The reflector does not serve within 20 s, and a new VM is not learned. With one site, it served after 3.7 s at 280 ms, after 9 s at 290 ms, and not within 42 s at 300 ms.
- **Runs:** 3 of 3 fail. `--control`, whose sessions began before the delay, passes (1 run).
- **Cause, from the code:** `isStalled` (internal/peering/lag.go) closes a session after 5 BFD intervals, 250 ms, unless the path is known to be slow. That is less than the round trip. Why the path does not count as slow was not traced.
- **Earlier builds, 1 run each:** 0e3c786 and e34e8ac fail too, so this is no regression.
