# `evpn web` reports a working region as down from 200 ms of round trip

- **Promise:** O33, O34.
- **Priority:** 2.
- **Trigger:** A minority of the nodes is at a round trip of 220 ms from `evpn web`. No fault occurs.
- **Got:** Each has `evpn_up` 0 in every scrape, which is the condition of the critical `EVPNNodeDown`, and none of its other series. The page lists the rack process as down. Seen once at 320 ms: `drain` and `restart` of a nearby switch exit 2. The 600 ms are documented, and `--timeout` replaces them.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The round trip is 100 ms.
- **Cause:** `queryProgress.watchRequest` (internal/ops/operator/query.go) cancels a request 600 ms after most nodes have answered. A first request takes three round trips, and its cancellation closes the connection, so no later one can reuse it.

## Fix

The 600 ms now apply to each round trip of a request: the TCP connection, the TLS handshake, and the response. Once a response has begun, only the 3 s apply.
So a node may be about 550 ms away, and a paused or dead one costs the same 600 ms as before. `drain` and `restart` ask distant switches by the same function.

Rejected: a longer timeout, which every command would pay while one node is paused. Test: `TestEachRoundTripOfRequestGetsTheStragglerTimeout`.

Found by a tester (a model). `test/bugs/operator/web_reports_distant_region_as_down.py` shows it.
`test/bugs/operator/maintenance_fails_with_distant_region.py` shows the failure of `drain` and `restart` at 320 ms.
