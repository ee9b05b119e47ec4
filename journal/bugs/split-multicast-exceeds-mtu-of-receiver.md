# Reassembled multicast is split above the MTU of its receiver

- **Promise:** H18.
- **Trigger:** A guest behind an accepting tc filter broadcasts a fragmented datagram. It and the receiver have an MTU of 1300, and its interface has 1390. Or the fragments have a VLAN tag.
- **Got:** The datagram is lost. 0.4 loses it too.
- **Cause:** `packet.SplitReassembled` uses the interface's MTU, without the 4 bytes of a tag. The size of the guest's fragments is unknown after the macvlan's reassembly.

Found by a tester (a model). Open. `test/bugs/forwarding/split_multicast_exceeds_mtu_of_receiver.py` shows the first trigger. It fails in 5 of 5 runs, and its control passes.

The splitting [is undone](reassembly-joins-fragments-of-two-tenants.md). The script still fails, because those fragments are dropped.
