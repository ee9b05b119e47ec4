# A VNI that changes networks

The checks of senders, the test of reachability and the open leak below are those of 0.4. [vni-release.md](vni-release.md) has what replaced them.

A switch that is cut off keeps forwarding by its last records. If subnet 102 has meanwhile gone from blue to red, that switch routes blue's packets to red's VMs.

A tag in each routed frame, which the egress compares with its own record, covers a packet that crosses two switches. It does not cover one switch that routes between its own racks, or two that are both cut off.
An earlier implementation had only the tag, and leaked in exactly that way.

## Options

| option | cost |
|---|---|
| A cut-off switch stops routing after a lease | an outage of the reflectors stops all routed traffic, against promise 5 |
| A reassignment is refused until every switch has the removal (chosen) | a dead switch cannot be told from one that is cut off, so it blocks the reuse of each VNI that was released after its failure, until it is retired |
| The rack is the witness (chosen first; it now limits the harm of `--force` and of conflicts) | 4 datagrams a second per link of a rack with ports. Not sufficient |

A packet to or from a VM of 102 passes that VM's rack. If any switch of the rack has a reflector, the rack learns of the change within 250 ms. It drops frames with the old tag itself, and reports the newer version
to its other switches, which then route nothing from or to 102. Versions make this monotonic, so a rack on both sides of a partition does not flap.

## Why the witness is not sufficient

The first rule refused `add-subnet` only while a rack with VMs of the VNI had no reachable switch. But a VM can move into any rack afterwards: in `recovery/migrated_vm_is_routed_in_former_network`, 60 of 60 datagrams reached the former network.
That rack and its switch see the same as when a VM moves during an outage of the reflectors, where promise 5 requires routing. So only a refusal keeps both promises.

Refusing for every rack without a reachable switch also fails. A rack without ports in the VNI remembers nothing of it, and can lose its informed switch before the VM arrives.
Carrying the subnet's version in a migration misses a plain attach and the libvirt hook.

So the reflector requires the removal at every switch. One has it if it has been reachable for 1 s, or was so in a complete mesh until 1 s after the removal. A restarted reflector has no such history, and refuses for every unreachable switch.

The same holds for an L3 VNI, in which a cut-off switch would send the former network's packets to a border router. A network's tombstone has no value, so `delete` also writes
the tombstone of a subnet with that VNI. That changes no format.

## A sender without a record

A cut-off switch first routed only for sources in its table. Seeds 191 and 842 of `--focus dense --routing` counted the drops as `isolated_drops`. In 842, switch-3 restarts, completes its tables at 21.9 s without three VMs of rack 2,
and is cut off at 25.05 s. Its link to rack 2 works from 25.5 s. It then drops 237 packets of those VMs, of which 2 had a working path.

Two histories give the switch and the rack the same input, an attach of an unknown MAC in VNI 102 and a packet to the gateway:

1. Blue starts a VM in its subnet. Promise 5 requires the delivery.
2. The operator has removed 102 from blue, and given it to another tenant as a bridged segment. That takes no call that a reflector could refuse. A delivery is a leak.

Isolation outranks, so the drop stays. It costs little: the same switch cannot route the replies either.

That proof does not cover a VM that was attached before the switch was cut off, as in both seeds. Each link frame already has the time since its sender's arrival, for the learner.
So the switch now also routes for a sender that arrived at least 1 s before its last exchange with a reflector. A removal that preceded that arrival had the same 1 s to reach the switch that a reassignment allows it.
A delay of the frame only makes the arrival look later. It needed no message and no state.

With `import: on_demand` the second history also fits a VM that *moves* in: the later tenant starts it elsewhere, and migrates it. I first took that for a rare remainder.
It was 10 of 600 seeds of `--focus on_demand --routing`.

| option | result |
|---|---|
| The rack reports since when it has had any VM in the VNI | not built. It is sound, but covers only racks that had such a VM |
| `remove-subnet` fails while a switch is unreachable | not built. It would delete the rule, but among thousands of switches one always is |
| **Ask the switches of the tenant segment's racks whether they would route for the sender** | chosen: 1 of 300 fresh seeds remains. A switch of the VM's last rack has its record, and a switch with a reflector knows the VNI's present network |

The answer is as safe as the answering switch's own routing, and is not passed on. It also serves a VM that is created behind the only cut-off switch.
In what remains (`no-switch-confirms-the-sender`), the switches that know the VM are dead or behind a partition. The two histories then give the same input to every switch in reach.

## A released VNI that is reused without a network

A tester found the rest of the second history. `remove-subnet` succeeds on one side of a partition, the orchestrator gives the VNI to another tenant as a bridged segment, and that tenant's new VM starts on the other side.
Its pings reached the former network, 20 of 20, in two cases (`recovery/partitioned_site_routes_later_tenant` and `recovery/reused_mac_is_routed_in_former_network`). **Both are open.**

| case | the history with the same input, in which the switch must route |
|---|---|
| The switch has a reflector, which is behind the partition too | the former tenant starts a VM in a partitioned site, or while any one reflector is dead |
| The switch is cut off, and the new VM has the MAC of a deleted one | that VM moves or restarts during an outage of the reflectors (promise 5) |

| option | why not |
|---|---|
| Check senders whenever the mesh is incomplete | one dead reflector would stop the routing of every new VM in the fabric. It does not cover the second case |
| `remove-subnet` and `delete` fail until every switch has the removal | the leak stays for a caller that goes on, and one dead switch fails every tenant's teardown until it is retired. It is the best of these, if users prefer that failure |
| An attach names the port's network, and a switch routes only for such ports | it separates the histories, so it is the real repair. It changes every attach, migration and plug-in, and leaves unmanaged VMs without routing |

None was built. `add-subnet` and `create` already refuse such a VNI, so the leak needs a reuse outside any network.

## The lab's check

No packet of the lab was addressed to another network, so `tenant_leaks` could not fail for a router. `load.cross_network_pps` sends such packets, from a random stream of their own, so a scenario without the key keeps its traffic.
Their payload names the sender's tenant segment, and the existing rule counts any delivery. The mutant `router-takes-the-network-of-the-destination` is caught in 25 of 25 seeds.
A mutant that only looks in the wrong network is not enough: the tag makes the egress drop its packets.

## What remains

Two sides of a partition can give one unused VNI to different networks. Each routes by its own definition until it hears of the other.

## Where the tag is

The header has no room: sealing needs all 68 bytes. The source rack's field is free in a routed frame, but the hold queue, the migration copies, the sealed format and the link frame would each have to carry it.
The frame's source MAC is constant in a routed frame, and passes through all of those unchanged. With the group bit set no guest can forge it, and it has room for 40 bits.
