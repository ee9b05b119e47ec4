# A quarantine leaves other tenants' VMs pending

**Found** by a tester (a model), in 0.4. A quarantined tenant and another one start VMs in one rack at once. 19 or 20 of the other's 20 were still `pending` after 40 s.

**Cause,** by the tester's reading: a switch's batch of routes mixes tenant segments. A reflector never acknowledges one with a quarantined route, and `resendOldest` repeats it unchanged.

**Not fixed,** and not attempted yet. Splitting a resent batch by tenant segment is not enough by itself: only the oldest 64 routes are resent, and a reflector's groups mix switches.

**Test:** `core/quarantine_blocks_other_tenant`, an expected failure.
