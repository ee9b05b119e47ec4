# One tenant uses up another's ICMP errors

Found by a tester (a model): a quiet network got 2 to 6 of 50 errors while another flooded.

Cause: a switch had 64 token buckets, indexed by the network's ID.

Fix: one bucket per network that has had an error at this switch, at 16 bytes each. Tests: `isolation/networks_share_icmp_error_limit`, `irb.TestEachNetworkHasItsOwnLimitOfErrors`.
