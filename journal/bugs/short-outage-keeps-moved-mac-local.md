# A rack that is paused for 0.6 s keeps delivering to a MAC that has left

- **Promise:** B3, H10, H11, H15.
- **Trigger:** Rack 1's process gets SIGSTOP for 0.6 s, so its links fail briefly. Meanwhile a managed VM finishes a prepared migration to rack 2, and a `--macs` address fails over to a guest there.
- **Expected:** Rack 1 marks both superseded, and its other VMs reach them in rack 2.
- **Got:** 10 s later, rack 1's switch has both in rack 2, but rack 1 reports the VM `durable`. A neighbor's frames reach neither (0 of 20 each); those from rack 3 arrive. For the further MAC, no detach will end this.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No pause. Passes 3 of 3.
- **Cause:** `StartReclaim` (internal/edge/learning/learn.go:178) sends no probe while the link is down, because the rack "announces its VMs again". After an outage under 1 s the rack repeats only recent ones (internal/rack/lag.go:261, 281). It switches locally while the entry is active (internal/rack/ports.go:90).
- **Suggested fix:** Keep the reclaim task until the link works and the rack has confirmed the supersession.
- **Other places:** By reading: two lost reclaim probes have the same result. Longer outages: see moved_unmanaged_vm_is_not_superseded.

## Fix

A switch that cannot probe a departed address says so in its BFD discriminator, and the rack then announces every VM, however short it has measured the outage. [rack-notices](../rack-notices.md) has the design and its cost.

Tests: `test/bugs/lifecycle/short_outage_keeps_moved_mac_local.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
