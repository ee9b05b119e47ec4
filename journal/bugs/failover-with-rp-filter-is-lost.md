# A further MAC that fails over without a reflector stays in its old rack

Found by an independent tester (a model).

- **Promise:** B3, C14, H15.
- **Got:** A macvlan with `rp_filter=2` fails over with one gratuitous ARP, 1.2 s before the only reflector returns. Its address stayed in the old rack in 8 of 8 runs, and in 7 it got none of 80 datagrams.
- **Cause:** Not confirmed. Probably no probe of `handleProbe` (`internal/rack/probes.go`) causes a frame from the MAC, because `eth0` is in the same subnet.
- **0e3c786:** fails too.

**Open, and not attempted.** Test: `test/bugs/guests/failover_with_rp_filter_is_lost.py`.
