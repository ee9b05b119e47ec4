# On demand, a cached routed flow misses the new owner of its IP

Found by a tester (a model). After a scan of 20,000 unused IPs, 0 of 10 packets reached the VM that had replaced one of a dead rack.

Cause: the partial table forgot every resolved IP, and the cached flow looked nothing up.

Fix: it forgets only IPs without a record, which no cached flow has. The same mistake was in a whole table that becomes partial, which now clears the flows.

Tests: `forwarding/cached_flow_misses_new_owner_after_scan`.
