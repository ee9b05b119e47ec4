# The drop of a routed probe reply leaves a migrated macvlan unreachable

Found by an independent tester (a model). `test/bugs/guests/dropped_probe_reply_leaves_ip_unreachable.py` shows it.

- **Promise:** B3, H15, H17.
- **Trigger:** A guest migrates with a silent macvlan in the subnet of its `eth0`, with `rp_filter=2` and `arp_ignore=1`. There is no fault.
- **Got:** The macvlan's MAC stays in the old rack. Its IP answers 0 of 130 pings in the next 18 s.
- **Runs:** 3 of 3 fail. `--control` passes, and so does `rp_filter=0`.
- **Cause, from the code:** `consumeRoutedProbeReply` (internal/rack/routedreplies.go) drops the only frames that show the IP in the new rack, and `admitSubnetProbe` refuses every later probe.
- **Earlier builds:** 9b0f4c1 passes (2 runs) with the MAC in the new rack, so this is a regression of a07d277c. 0e3c786 fails too (1 run). The README lists such a guest as a known issue.

**Open.** The owner and [an idle standby](restart-probe-changes-neighbor-caches.md) send the same request. Forwarding it gave a service's traffic to the wrong guest, which 0e3c786 never did. This bug ends with the macvlan's next frame, as in 0e3c786.
