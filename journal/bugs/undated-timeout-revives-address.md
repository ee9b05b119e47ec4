# A timed-out address returns

**Found** by a tester (a model), in 0.4. An unmanaged VM is deleted, its rack process restarts, and an absent reflector has a higher number. The address was back for 1.6 s.

**Cause,** by the tester's reading: the timeout is not dated by the VM's departure, which the rack process has forgotten.

**Not fixed,** and not attempted yet.

**Test:** `core/undated_timeout_revives_address`, an expected failure.
