# Who owns an IP

## Problem

In 0.3 the last MAC that answered a probe owned the IP. Scripts on real guests showed three results, none of which needs a fault:

| script | 0.3 |
|---|---|
| `guest_takes_declared_ip` | after one gratuitous ARP, another guest gets 20 of 20 datagrams for a managed VM's `--ip` |
| `claimant_redirects_declared_ip` | a claimant that keeps sending gets 72 to 83 of 90 datagrams, in each of four placements |
| `proxy_arp_guest_takes_ip`, `proxy_takes_learned_ip` | a neighbor with `proxy_arp` answers the owner's gratuitous ARP, so it is always the later claimant. 2 of 3 clients resolve to it |

## Rule

A claim takes an IP from an owner that still answers only with a higher rank, or with the same rank and an announcement. Any other claim has the
owner verified, and waits for the tombstone that 150 ms of silence cause. `internal/edge/learning/ownership.go` is the only place that compares claims.

| rank | evidence |
|---|---|
| declared | the rack flags the frame, because the IP is declared for the port |
| use | the MAC has announced the IP, has sent a request from it, or has it in its route. Bindings of earlier releases have this rank |
| reply | the MAC has only answered for it |

**Why `reply` is a rank.** With only "announcement or not", a proxy that was bound while the owner rebooted keeps the IP: it still answers, and a
returning owner need not announce. A proxy never sends a request from the IP, so that separates them. The cost is that a request takes the IP of an owner
that has never done more than answer. No node can tell that owner from a proxy.

## Options

Only the chosen ones were built. The others were rejected by reading.

**Where the rank of a route's IP is kept.**

| option | result |
|---|---|
| A flag in every address | decides at once, but changes the table entry, the digest and the store for 10M records. Stored addresses would be unprotected until announced again |
| A binding for every declared IP | doubles the records, and requests for bindings are flooded in an incomplete mesh |
| Let the claim win, and have the owner reclaim | redirects the traffic for a probe and two replications, at each announcement |
| **Ask on the first contest** | the verification request names the rival, and the owner's switch then advertises a binding with the rank. An uncontested IP costs nothing |

So a claim against a route's IP waits one round trip and one replication, or 150 ms more for a silent owner. Its frames wait too, up to 512 bytes, and are
forwarded unless the owner turns out to be declared. Dropping them would cost the ordinary reuse of a DHCP lease an ARP retry of 1 s.

**Guests in the claimant's own rack** get its frames without a switch.

| option | result |
|---|---|
| Correct their caches afterwards | the switch never sees a unicast reply within the rack, and Linux keeps the first of two replies |
| A table of foreign declarations in the rack | needs a lifetime and a second verification, and misses the first frame |
| **Pass undeclared ARP and ND through the switch, which returns it** | no table. It adds a link round trip to those frames, and a [failure of the link](#a-link-that-fails-during-a-review) delays them. Without an active link the rack delivers them itself |

**A claim that won unchecked,** during a partition, a join or a pause of the owner, is undone in three ways: the former owner's reclaim has the higher rank;
a rack probes its guest when another MAC announces a declared IP; and each answer from an undeclared binding asks the MAC that has the IP in its route.

**An activation claims a declared IP only if the guest answers.** Without that probe, the standby of a pair that both declare a service IP would be
bound whenever it migrates, and the switches would answer with its MAC. An unbound IP is flooded, so the guest is reachable meanwhile.

**A wrong guess:** that the former owner's ordinary frames could join its reclaim. The rack's probe of a declared IP then turned each reclaim into a fresh claim, so two guests
that declare one IP took turns: the earlier one got 47 of 80 datagrams in `claimant_takes_ip_of_ips`. Only an announcement now renews a reclaim, and it gets 0 in 5 of 5 runs.

## A guest that adds a declared IP later

The first version probed `--ips` once, at the acceptance, and again at a rival's announcement. An independent tester booted the guest 3 s later: a neighbor's
ordinary request then took the IP (`claimant_takes_ip_of_late_boot`). The wrong guess was that the declaring rack sees every claim.
A request that a switch answers or directs reaches no third rack, and the first binding of an IP is not announced.

| option | result |
|---|---|
| Defend against every kind of claim | not built: the rack does not see them all, and no frame at all marks a guest that adds the IP after its rival |
| Ask all racks at each new binding | not built: a broadcast per learned IP, with the same gap |
| Replicate unanswered declarations | not built: a binding has one MAC, several VMs may declare one IP, and the guest must still be polled |
| **The rack probes each declared IP, every second until it is answered** | an unused IP costs up to two frames a second on its own port, and nothing in the fabric |

An answer is repeated every 10 s, at one datagram each, because bindings have no acknowledgement. The probes bypass the list of open probes, from which they would
evict those of the switches. A rack paces them at 5,000 IPs a second, since a port may declare 256 that it never uses. `--ip` is polled only after a contest, so other ports pay nothing.

## More than 64 declared IPs

`--ips` took 256 addresses, and the rack claimed 64 (`claimant_takes_65th_declared_ip`). Lowering its limit to 64 would not have been enough: link-local addresses, and the bindings
from before a `vm update`, count toward the 64. So declared bindings have a limit of their own, four declarations' worth. The limits on a MAC's tasks and on a port's open probes
follow it, because a switch probes all of those IPs at once. `declared_ips_return_to_silent_guest` binds 256 of 256 after a late boot and after an update, managed and unmanaged.

## A link that fails during a review

ARP between two guests of one rack was lost for the 150 to 350 ms until the detection (`switch_failure_drops_arp_within_rack`), which 0.3 did not do.
The rack now keeps a frame until its return, for at most 1 s and 256 per link, and 50 of 50 requests are answered.

| at the failure | result |
|---|---|
| Deliver the unreturned frames | not built: they include those that the switch has withheld, so each link failure would let a claimant into its neighbors' caches |
| Send them again on another link | not built: if only the return was lost, other racks get a broadcast twice |
| **The same, marked for this rack alone** | all eight flags were taken, so the mark is an unused combination of two. A late return from the failed link is dropped |

## Limits

- An owner that cannot be verified, as from a switch without a reflector, counts as silent. Refusing there would stop a failover from a dead rack.
- A guest that returns without any frame regains only its declared IPs, and that of its route, from a proxy. Another returns with its first request or announcement.
- A learned owner keeps an IP for up to 1 s after a silent guest has added it as a declared one. The periodic probes are untagged, and cover one further MAC of a port per round.
