# A VNI that changes networks

A switch that is cut off keeps forwarding by its last records. If subnet 102 has meanwhile gone from blue to red, that switch routes blue's packets to red's VMs.

A tag in each routed frame, which the egress compares with its own record, covers a packet that crosses two switches. It does not cover one switch that routes between its own racks, or two that are both cut off.
An earlier implementation had only the tag, and leaked in exactly that way.

## Options

| option | cost |
|---|---|
| A cut-off switch stops routing after a lease | an outage of the reflectors stops all routed traffic, against promise 5 |
| A reassignment waits until every switch has confirmed the removal | among thousands of switches one is always dead, and cannot be told from one that is cut off |
| The rack is the witness (chosen) | 4 datagrams a second per link of a rack with ports |

A packet to or from a VM of 102 passes that VM's rack. If any switch of the rack has a reflector, the rack learns of the change within 250 ms. It drops frames with the old tag itself, and reports the newer version
to its other switches, which then route nothing from or to 102. Versions make this monotonic, so a rack on both sides of a partition does not flap.

That leaves a rack whose switches are all cut off. Nothing there can know, so the only safe answer is not to make the change: `add-subnet` refuses while such a rack has VMs of the VNI. It also waits 1 s after the removal, for the reports.
A VM that is attached there later is unknown to the cut-off switch, which therefore routes only for sources in its table.

Open: a known VM that migrates into such a rack after the change. Refusing that would drop the packets of every VM that moves during an outage of the reflectors.

## Where the tag is

The header has no room: sealing needs all 68 bytes. The source rack's field is free in a routed frame, but the hold queue, the migration copies, the sealed format and the link frame would each have to carry it.
The frame's source MAC is constant in a routed frame, and passes through all of those unchanged. With the group bit set no guest can forge it, and it has room for 40 bits.
