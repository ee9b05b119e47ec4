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

## Status

Found by an independent tester (a model). `test/bugs/guests/migration_leaks_frames_to_host.py` shows it. Open.
