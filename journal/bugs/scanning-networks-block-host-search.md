# Scans in other networks block a gateway's search for a host

Found by a tester (a model). It is also in 0.4. It breaks R7 and the isolation of tenants.

Guests of 20 networks each send 300 packets a second to unused IPs of their subnets, through one switch. Another network then sends three datagrams, a second apart, to each of 20 silent hosts.
13 of the 60 datagrams arrived, and 7 hosts were not found. With the same total rate from 4 networks, all arrived.

**Cause.** `maxSearches` and `maxFrames` in `internal/edge/irb/pending.go` are 4,096 per switch, first come, first served. 16 networks at their limit of 256 take every search, which needs 85 unused IPs a second each.
By the code, 4 networks at their limit of 1,024 take every frame. The documents name only the limit per network. A routed frame that waits for a lookup or a join uses the same queue.

**Fix.** A network gets only as many searches and frames as remain free, as a tenant does in the flood queue.

**Test:** `limits/scanning_networks_block_host_search`.
