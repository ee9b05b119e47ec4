# On demand, a migrated client keeps the deleted owner of an IP

Found by a tester (a model). Its packets were lost for 15 to 45 s, with no fault.

Cause: a lookup by MAC did not follow that record's IP, so the new route never arrived.

Fix: the reflector's filter and the partial table follow the IP of every record.

Tests: `forwarding/partial_table_misses_reused_ip`.
