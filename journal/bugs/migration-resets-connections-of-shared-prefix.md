# A migration resets the connections of a shared prefix

Found by a tester (a model). `vm migrate` reset 8 to 12 of 20.

Cause: for some milliseconds no declaration was in the rack of the address, so the other VM got the packets.

Fix: [the declarations of both racks overlap](../gateway-reach.md#prefixes).

Tests: `forwarding/migration_resets_connections_of_shared_prefix`, `irb.TestPrefixFollowsItsVMBeforeTheNewDeclaration`, `rack.TestPrefixesOutlastOnlyAMigration`.
