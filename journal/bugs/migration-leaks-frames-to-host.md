# The host's stack gets an `--interface` guest's frames during `vm migrate`

- **Promise:** H1.
- **Trigger:** A guest on a veth sends a UDP broadcast each millisecond during `vm migrate`. The host has the kernel's default `rp_filter` of 0.
- **Expected:** The host's stack gets none of the guest's frames.
- **Got:** A UDP socket of the host receives 46 to 59 of the tenant's datagrams per migration, and none before it.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No migration. Passes 3 of 3.
- **Cause:** `handOverDevice` (internal/daemon/vmdevices.go:56) hands over only a `--tap` device. For an interface it calls `RemoveRedirection` (line 49), which returns the interface to the host until the destination attaches it.
- **Suggested fix:** For a migration, only close the device: the filter then drops the frames, and the destination replaces it.
- **Other places:** By reading: an attach with a higher `sequence`, and a refused attach (internal/daemon/vms.go:137). After an interrupted migration the guest stays connected to the host.

## Fix

Found by an independent tester (a model).

Only a detach without `migration` removes the filter, or a failed attach that added it. A migration leaves it, and hands `evpnN` over as it does a `--tap` device.
A filter is replaced by adding the new one before deleting the old one.

Cost: for 2 s, a destination process of 0e3c786 on the same host cannot attach an `--interface` VM that an upgraded process has released. `vm migrate` then returns the VM.
Closing `evpnN` instead avoids that, but the longest gap of 60 concurrent migrations was 0.56 to 0.59 s, against 0.21 to 0.27 s.

Tests: `test/bugs/lifecycle/migration_leaks_frames_to_host.py`, `TestRedirectionIsRepairedAndEndsWithDetach`.
