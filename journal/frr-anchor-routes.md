# Keeping FRR's next hops through a change of best path

## Problem

The restart of one of two gateways [disconnected an FRR border router](bugs/gateway-restart-disconnects-frr-border-router.md) until `clear bgp *`. The cause is in the source of FRR 8.4.4:

1. At each change of an imported route's best path or attributes, `bgp_process_main_one` sends zebra a withdrawal and then an announcement.
2. zebra keeps a *set* of prefixes per next hop, and deletes the next hop and its Router's MAC when that is empty.
3. It queues the addition to that set when it reads the announcement, but the removal only when `process_subq_early_route_delete` runs. So if it reads both messages at once, the removal comes last.

A prefix thus stops holding each next hop that it had both before and after the change. The loss of the preferred gateway changes the best path of every prefix, and of no next hop.
FRR 10.4 counts references and sends no withdrawal (its commits 069a23da10 and 068a00f11e). Debian 12 has 8.4.4.

## Options

| option | result |
|---|---|
| An RD per gateway | not built: FRR already imports each gateway's path into the VRF separately, so the best path changes all the same |
| Ask clients for graceful restart | not built: a gateway that stays away ends in the same change, and until then its stale next hops would be in use |
| Advertise again after the loss of another gateway | not built: no gateway sees the reset of another's session with FRR, and each changed attribute is the defect's trigger |
| A more specific prefix of the subnet per gateway | not built: all switches would share it, so the death of one changes its best path for the others |
| **An anchor: a route with only one path, per gateway, switch, L3 VNI and family** | 24 of 24 flows work during and after the restart, against 0 |

An anchor's best path never changes. It lasts while the gateway has any route of that L3 VNI through the switch, so it also covers a switch's death, and a move between two racks of one switch.
Each family needs one, because FRR has a next hop per family, and deletes the Router's MAC with either.

It must hide no destination. So it is a host route in `0.0.0.0/8`, which is never a destination (RFC 6890), or in the discard prefix `100::/64` (RFC 6666), and has NO_EXPORT.
The IPv6 address holds both router IDs. The IPv4 one has 24 bits: the switch's ID plus a hash of the gateway's. Two that collide are only as exposed as all were before.

**Cost:** a speaker gets one or two more routes per gateway, switch and L3 VNI, and lists them. Only FRR 8.4.4 and GoBGP 3.10 were tried; another speaker may log them as martians, and ignore them.
