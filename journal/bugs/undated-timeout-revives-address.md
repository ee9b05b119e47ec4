# A timed-out address returns

**Found** by a tester (a model), in 0.4. An unmanaged VM is deleted, its rack process restarts, and an absent reflector has a higher number. The address was back for 1.6 s.

**Cause,** by the tester's reading: the timeout is not dated by the VM's departure, which the rack process has forgotten.

**Partly fixed** by [the switch's record log](../switch-record-log.md): the restarted switch gives the other reflector the last number, and the tombstone covers it. The script passed 3 of 3 runs, and failed 3 of 3 once the logs were deleted.

**Open** without those logs. The VM store would have to keep the date of each departure. The start of the rack process is no substitute: the VM may have arrived in another rack before it, and the tombstone would withdraw that location.

**Tests:** `core/undated_timeout_revives_address`, and `core/timeout_without_log_revives_address`, an expected failure.
