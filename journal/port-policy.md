# The policy of a port

## Problem

In 0.3 a port checked only a frame's source MAC. So any guest could answer for any IP, lease addresses to its neighbors and advertise itself as their router.
After one frame from a virtual MAC of VRRP, a guest got 20 of 20 frames for the router of its rack that lists it. PAUSE, LACP and LLDP frames reached every rack.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where is a frame checked? | In the rack process, before it has any effect. `portpolicy.Policy.Check` is a pure function of the frame | The switch: it never sees the frames between two VMs of a rack. nftables: a `--tap` device is in the guest's own namespace |
| Which ports? | Those with `--ips`. The others keep their rules | Deriving a policy from `--ip`: a guest with `--ip` may lease another address today |
| Which parser? | `packet.DecodeSender`, which refuses what receivers could read differently | The flow hash's parser stops after four headers, and takes padding for ports. `DecodeND` sees nothing behind a tag or an extension header. Both are right for their purposes, and each would be a bypass here |
| Which link-local addresses? | The EUI-64 of each listed MAC | All of `fe80::/10` would let a guest take its router's address |
| DAD and ARP probes for an undeclared IP? | They pass. They change no cache | Dropping them would tell a guest that a used address is free. The cost is that a guest can make a neighbor's concurrent detection fail |
| An update during a prepared migration? | The source refuses until the caller says that the destination has it. The command does both | Updating only the source: QEMU's RARP would activate the former policy. Rack processes have no channel to each other |
| Spanning tree? | Dropped with the other 15 addresses of IEEE 802.1Q table 8-1 | A Linux bridge without STP forwards BPDUs, so that others find loops through it. A port passes only its own MACs, so no loop forms through a guest |

A VM without a device sends no frames, so its `ips` only wait for a migration to a device. `vm update` sets them for a VM of `vms` too. The configuration has no such key:
it would change nothing there, and would put a slice into each of the 1.8 million entries of a lab.

`FuzzCheck` compares each permitted frame with what gopacket reads in it, and with the claim that a switch would learn.
Its one finding was the oracle's: gopacket reads the EtherType 0xffff as IP. It then passed 750,000 inputs.
The simulator has no ports, so these rules have no mutants. `TestCheckFindsEachReasonInEachEncapsulation` has a case on either side of each.

A model that had not written the filter then sent 1,110 forbidden and 500 permitted frames from a TAP guest and from a veth guest, in ten encapsulations
(`crafted_frames_pass_declared_ips`). Neither rack got a forbidden one, both got each permitted one, and the counters matched by reason. Without `--ips` all 1,610 arrive in the sender's rack.

## Listed and used virtual MACs

The first plan was to test `macs` alone. But 0.3 added each virtual MAC that a guest had used to `macs`, to pass it to the next rack or process.
A VRRP master would then have reserved its MAC by a restart or a migration, and the backup in its rack could never have taken over.

| representation | result |
|---|---|
| `macs` has the listed ones, and a new key `virtual_macs` the used ones | built first, and wrong in both directions of a rolling upgrade. What 0.3 sent changed its meaning, so a master from there reserved its MAC. And 0.3 refused the key, so no master could move there |
| **`macs` keeps both, and a new key `reserved_macs` names the listed ones** | a message or file of 0.3 needs no conversion, and a VM that reserves nothing has no new key |

An attach that boots a VM has no used MACs, so there the key defaults to all. Only an `inactive` attach that a program has composed itself must name it.
What remains: 0.3 refuses a VM that reserves a MAC, which then stays in its rack, and its command line passes such a VM on without the reservation, as it always has.
A repeated attach compared no virtual MAC, so one that added a reservation succeeded without effect. Now each listed MAC of either side must be among the other's.
Equality of the listed ones would refuse an orchestrator's repetition of an attach that 0.3 had received.

## The command line of 0.3

It decodes a VM into its own type and encodes it again, so `migrate` and `prepare` dropped `ips`, with exit status 0. Only the last option was built:

| option | |
|---|---|
| a request key that says "I pass on `ips`" | 0.3 refuses unknown keys, and each script that passes the response on unchanged would be refused too |
| a marker among the probe targets, which 0.3 passes on | the destination would refuse only after the guest has left its rack |
| **refuse a caller with net/http's default `User-Agent`** | both commands fail at their first call that concerns the migration. Other Go programs must set a header for VMs with `ips`. A program in another language that drops keys is not detected |

Tests: `internal/codec/portpolicy`, `internal/rack/portpolicy_test.go`, `test/policy_test.go`, and the scripts `any_port_takes_virtual_mac`, `link_local_frames_are_flooded` and `repeated_attach_ignores_virtual_mac`, and the group `upgrade-0.3`.
