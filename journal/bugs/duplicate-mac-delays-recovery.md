# A duplicate MAC delays the recovery of empty reflectors by up to 8 s

**Promise:** C20, C30. Found by a tester (a model). A regression of 5cab5395.

**Showed:** unmanaged MACs are alive in two racks. Both reflectors restart with empty disks, half a second apart, while the switches keep their tables. They serve after 7.7 s, and with c4f755eb after 0.2 s. If they start together, there is no delay.

**Cause,** from reading: the switch answers a marker only once `IsVerifying` is false. That awaits each learning task, also one that waits for the backoff of a duplicate address.

**Fix:** a task in that backoff does not count. It sends no probe meanwhile, and the table has its address.

**Test:** `recovery/duplicate_mac_delays_recovery`.
