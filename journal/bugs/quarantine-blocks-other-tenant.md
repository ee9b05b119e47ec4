# A quarantine leaves other tenants' VMs pending

**Found** by a tester (a model), in 0.4. A quarantined tenant and another one start VMs in one rack at once. 19 or 20 of the other's 20 were still `pending` after 40 s.

**Cause,** by the tester's reading: a switch's batch of routes mixes tenant segments. A reflector never acknowledges one with a quarantined route, and `resendOldest` repeats it unchanged.

**Fix:** a BarrierAck names the tenant segments that it does not cover, and the switch keeps only their routes in the batch. A second disk answers in the same way, and the first reflector then asks the others, and excludes what all of them ignore.
That costs 2 bytes per answer, and during a quarantine up to one commit per reflector for a mixed group.
Splitting a resent batch by tenant segment would need no message, but only the oldest 64 routes are resent, and a reflector's groups mix switches.

**Test:** `core/quarantine_blocks_other_tenant`, `TestAcknowledgementExcludesWhatEveryReplicaIgnores`, `TestQuarantinedRouteStaysInItsBatch`.
