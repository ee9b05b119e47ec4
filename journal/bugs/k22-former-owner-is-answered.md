# ARP or neighbor discovery is answered with the former owner

Row K22 of the known bugs, from the developers' own notes (models).

## Fix

| case | cause | change |
|---|---|---|
| A requester in the new owner's rack gets no correction | The announcement skipped that rack. With the owner's MAC as its source, it would have superseded a floating MAC there | It carries the flag 0x04 of `LinkFrame`, and the rack delivers it to every port but the owner's |
| No correction after a claim was handed over | The tombstone had the new owner's MAC already, so the binding looked like no change | A binding that replaces a tombstone is announced |
| Stale answers without end | No verification could follow the answer | The request is flooded: [dead-rack-keeps-moved-ip.md](dead-rack-keeps-moved-ip.md) |

**Cost:** one more frame per switch of the owner's rack and IP move. During an upgrade, a rack of the previous release ignores the flag, and supersedes a floating MAC until its next frame or probe.

**Remains:** after a silent move or a lost binding, the requests before the verification ends get the old MAC, which H17 states. No table can know of such a move. Only the owner could answer safely,
and H16 promises answers from the table.

**Tests:** `sim.TestRequesterInRackOfSilentOwnerIsCorrected`, `rack.TestAnnouncementForLocalVirtualMACReachesOnlyOtherPorts` and `edge.TestChangedBindingOfOneMACIsAnnounced`.

The expected failure `test/bugs/forwarding/silent_ip_move_gets_former_owner.py` shows what remains.
