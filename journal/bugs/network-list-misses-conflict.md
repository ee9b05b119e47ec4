# network list misses a conflict beyond its limit

Found by a tester (a model): with more than 1,000 networks it exited 0 although the alert fired, and with `--json` it did not mention the truncation. Cause: it judged only the listed networks.

Fix: after a truncated list it asks for a network in a conflict, by a filter that precedes the limit. Tests: `networks/network_list_misses_conflict`, whose conflict now comes from a late restore, and `vrf.TestConflictFilterFindsNetworksBeyondTheLimit`.
