# After an IP failover with an overlap, clients get the former owner's MAC

Found by an independent tester (a model).

- **Promise:** H17, and "the later one wins" in `docs/hosts.md`.
- **Trigger:** A guest takes a service IP and sends one gratuitous ARP. The former owner removes the IP 200 ms later. One of the former owner's switches is paused for 70 ms.
- **Expected:** The client's cache has the new owner.
- **Got:** 6 s or more after the failover it has the former owner, and its datagram is lost.
- **Runs:** 3 of 3 fail, in 3 or 4 of 40 failovers. Without the pause, 6 of 600 failovers fail. `--control`, with the pause and no overlap, passes.
- **Cause:** From the code: `reclaimBinding` (`internal/edge/learning/prober.go`) permits each switch one reclaim in 5 s. If a switch of the former owner reclaims after both switches of the new owner have, the former owner wins. `applyBinding` (`bindings.go`) then calls `AnnounceOwner`, which overwrites the correct caches. The removal of the IP starts no probe.
- **0e3c786:** fails too.

## Fix

A sibling's reclaim counts as the switch's own (`adoptReclaim`), so the later owner has the last one. Two siblings can still reclaim concurrently.
So the winner's switches also verify a reclaimed IP every 400 ms while the reclaim lasts (`verifyContestedIPs`), and the search finds the remaining owner.

With both guests keeping the IP, the former owner won 2 of 40 failovers before the fix, and none after it (one run each).

**Cost:** up to 12 probes per switch and reclaim. A former owner that wins that race, and keeps the IP for over 5 s, is still corrected only by the next request.

A former owner [no longer reclaims at an equal rank](../ip-owner-function.md#reclaims), which has replaced that fix. Tests: the script, `TestFormerOwnerOfEqualRankReclaimsOnlyFromSilentOwner`.

The script is `test/bugs/forwarding/overlapping_failover_restores_former_owner.py`.
