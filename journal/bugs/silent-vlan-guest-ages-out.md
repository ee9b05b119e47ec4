# An idle guest whose only IP is on a VLAN ages out, and stays unreachable

Found by an independent tester (a model).

- **Promise:** H14.
- **Trigger:** An unmanaged guest uses only VLAN-tagged frames, answers tagged ARP, and is idle for `address_timeout`. A thread emulates the VLAN device, because the test kernel has no 8021q.
- **Expected:** It keeps its address, because it answers ARP.
- **Got:** The address is withdrawn. The guest is its rack's only VM of the tenant segment, so no broadcast reaches it: 0 of 10 ARP requests are answered.
- **Runs:** 3 of 3 fail. `--control`, without the tag, passes.
- **Cause:** `DecodeARP` (`internal/codec/packet/arp.go`) ignores tagged frames, so `admitPortFrame` (`internal/rack/activity.go`) records no IP, and `writeProbe` (`internal/rack/probes.go`) writes no probe. Probes have no tag either. `docs/hosts.md` does not state this limit.
- **0e3c786:** fails too.

## Fix

The rack records each IP with up to two VLAN tags (`internal/rack/targets.go`), and saves it in the VM's file. It probes those IPs when a switch's probe has none, or the previous one is unanswered.

**Cost:** the optional key `guest_targets` in the file, and a copy of each tagged frame of up to 640 bytes.

Tests: the script, `TestGuestWithoutUntaggedARPIsProbed`. No test has a kernel's VLAN device.

The script is `test/bugs/lifecycle/silent_vlan_guest_ages_out.py`.
