# Routing reaches what bridging reaches

## Problem

A bridged sender falls back on a flooded request whenever a switch cannot answer, and keeps the reply. The gateway had only the table, and its own test of a path. Testers (models) found five destinations that one reached and the other did not:
IPs past the limit of bindings, behind `proxy_ndp`, and with a virtual MAC in their replies; an IP that has left a dead rack; and a prefix behind a switch without reflectors.

## IPs that get no binding

| option | result |
|---|---|
| Bind them, as tombstones that name a MAC | not built: no new message, but it voids the limit of bindings, and every importing switch gets each renewal. Two anycast hosts would take turns |
| Ask from the gateway's own MAC | not built: that is the same on every switch, so the reply cannot find the one that has asked |
| **The probe names its switch, and the answer returns to that** | a cache of at most 16,384 answers, each for 8 s |

The probe's MAC has 24 free bits, which hold the low bits of the router ID. The VM's switch tries the 256 IDs that fit. It returns only an answer that it would also have forwarded to a guest, so a declared IP stays protected.
The table precedes the cache whenever a switch would answer from it.

**Cost:** such an IP in use causes 2.5 unicast probes a second per ingress. The first version broadcast every 5 s instead, and so [missed a failover](bugs/gateway-ignores-announcement-of-unbound-ip.md) for that long.

## A dead rack

The gateway searches whenever a switch would flood the request: the owner is disputed, or no reflector hears a switch of its rack. It keeps sending to the owner meanwhile, and probes that alone first. A wrong guess was that a broadcast is harmless because bridging floods too: a bridged sender confirms its entry by unicast, and the broadcast [gave the IP away](bugs/gateway-search-takes-ip-of-cut-off-vm.md). A cached flow tests the same condition, on the next hop that it loads anyway.
A rack of 20,000 addresses could take every search of a network, so searches for which no frame waits get half of them.

## Prefixes

"No reflector hears the switch" selected the next shorter prefix, although bridged frames still arrived by a path search. The router now runs that search itself, and gives a VM up only when its tunnels or the search have failed.
After a switch's death an active flow has failed the tunnel by the time of the detection. An idle one waits for that, like a bridged frame, and loses what it has sent meanwhile.

A declaration and an address travel separately, so a migration had two gaps: the old rack withdrew before the move, and the move preceded the new declaration.

| option | result |
|---|---|
| Use any declaration of a live VM | not built: a dead rack would keep an outdated one in effect for ever |
| Attach at the destination first | not built: it narrows only the second gap, and only for `vm migrate` |
| **The old rack keeps its declaration for 5 s, and a switch uses that of another rack for 1 s after a move** | 0 of 20 connections are reset, against 8 to 12. A prefix that is removed within 1 s of a move stays for the rest of that second |

The weight of a flow used the hash of the bridged path, which has the ingress's MAC. It now has the IPs and ports only. An ICMP error takes that of the packet it quotes, reversed.
Only a first fragment has ports, so a switch remembers the hash of 256 fragmented datagrams. A datagram whose first fragment arrives late can still reach another VM, whole.
The weights are compared before a VM is resolved, so a prefix of n VMs costs about ln n lookups instead of n.

## A cut-off ingress

In 0.4 a switch without reflectors never searched, because the result came as a record. An answer now comes through a tunnel, and a bridged sender would flood, so it searches too.
Otherwise a flow to an IP without a binding would end 1.2 s into an outage of the reflectors. That was found by reading; `irb.TestCutOffSwitchFindsUnboundIPOfKnownMAC` has it.
