# A VM that migrates as the mesh splits loses its prefixes

Found by a tester (a model). `test/bugs/recovery/mesh_partition_loses_prefix_of_migrated_vm.py` shows it.

- **Promise:** a prefix follows a migration (R9), and every switch that is reachable from the new location has that within 1 s (B3).
- **Trigger:** rr-1 loses its two mesh sessions, and a VM with `--prefixes` migrates before its switches notice that, which takes over 100 ms. Those switches use rr-1 and rr-2; the client's use rr-3 and rr-2.
- **Got:** the client's switches have the VM's new rack, and route its own IP. They keep the declaration of the former rack, so 0 of 10 pings reach the prefix 8 s later. A migration 0.4 s or more into the same partition loses nothing.
- **Cause:** `Set.SendNetworkRecords` (`internal/edge/feeds/networks.go`) sends a declaration only to the active feed, rr-1, which returns it. The switch's digests then equal the rack's, so
  `Router.compareDigests` repeats nothing. Unlike a route, a declaration is sent neither to standby feeds nor to a feed that becomes active, and `vrfsync.Peer` compares tables only at the start of a session.
  By the code, rr-2 lacks it until the mesh heals or that switch opens a new session, so without a bound if rr-1 then fails.

**Fix:** every reflector sends every change to each of its switches. So a switch remembers, per session, the records that it has merged from another reflector and that this one has not echoed (`internal/replication/vrfsync/echoes.go`).
It sends those whose source is not in that reflector's component, at the merge and at each Status. It needs no timer, and sends nothing in a whole mesh, however slow a reflector is.

A new comparison at each change of a component was rejected: it covers only the start of a partition, and costs every switch 4 KB of digests at each failure of any reflector.

**Cost:** a reflector whose mesh is incomplete takes any record from a switch, as it already did at the start of a session. During a partition each switch that reaches both sides sends each change of networks, prefixes and external routes once.

**Tests:** the script, and `TestOnlyUnechoedRecordsOfUnreachableReflectorsAreSent`.
