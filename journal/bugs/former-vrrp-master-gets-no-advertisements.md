# A former VRRP master gets no advertisement from another rack

- **Promise:** H15, H18.
- **Trigger:** A port has sent once from a VRRP virtual MAC. A router in another rack then advertises from that MAC, as keepalived's `use_vmac` does. No fault.
- **Expected:** Every VM of the tenant segment gets each advertisement.
- **Got:** That port gets 0 of 20; another VM of its rack gets 20. In one separate run with keepalived 2.2.7 (`use_vmac`, priority 100, then 200 in another rack), both were still MASTER after 16 s, and the MAC was a duplicate in the lower-priority router's rack. With both in one rack, preemption worked.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The backup has never sent from the MAC. Passes 3 of 3.
- **Cause:** `writeToPorts` (internal/rack/ports.go:114) excludes the port that `ports.byKey` has for the source MAC, also for frames from a link. `yieldFloatingMAC` supersedes the MAC but leaves it there.
- **Suggested fix:** Exclude the ingress port, which `HandlePortFrame` knows, and no port for a frame from a link.
- **Other places:** By reading: a standby that merely lists a MAC in `--macs` gets no broadcast from it, ARP included. `TestVRRPWithVirtualMAC` never checks that the former master becomes BACKUP.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/former_vrrp_master_gets_no_advertisements.py` shows it.

A multicast frame now skips the port on which it arrived, and the port whose own address is its source (`runFanOut` in internal/rack/fanout.go).
Holding or listing the source as a further MAC excludes no port. It costs nothing.

`TestVRRPHasOneMasterAfterEachFailover` runs keepalived with `use_vmac` in two racks, fails over and back five times, and requires one master after each.
