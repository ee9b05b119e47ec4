# A failed VM keeps its share of a prefix

Found by a tester (a model). Half of the flows were lost until the address timed out, after 339 s.

Cause: the rack kept the declaration.

Fix: `FailVM` withdraws it, and an update of a failed VM declares nothing.

Tests: `forwarding/failed_vm_keeps_flows_of_shared_prefix`, `rack.TestPrefixesOutlastOnlyAMigration`.
