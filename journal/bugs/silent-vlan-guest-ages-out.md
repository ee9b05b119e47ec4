# An idle guest whose only IP is on a VLAN ages out, and stays unreachable

Found by an independent tester (a model).

- **Promise:** H14.
- **Trigger:** An unmanaged guest uses only VLAN-tagged frames, answers tagged ARP, and is idle for `address_timeout`. A thread emulates the VLAN device, because the test kernel has no 8021q.
- **Expected:** It keeps its address, because it answers ARP.
- **Got:** The address is withdrawn. The guest is its rack's only VM of the tenant segment, so no broadcast reaches it: 0 of 10 ARP requests are answered.
- **Runs:** 3 of 3 fail. `--control`, without the tag, passes.
- **Cause:** `DecodeARP` (`internal/packet/arp.go`) ignores tagged frames, so `admitPortFrame` (`internal/rack/activity.go`) records no IP, and `writeProbe` (`internal/rack/probes.go`) writes no probe. Probes have no tag either. `docs/hosts.md` does not state this limit.
- **0e3c786:** fails too.
