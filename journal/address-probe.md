# Probing a macvlan behind a reverse-path filter

## Problem

A macvlan's answer to the self probe stays in the guest, and `rp_filter` drops the probe from 169.254.255.1. 0.3 sent such a MAC a UDP datagram from
another address of its /30. That address may be another guest's, and the guest routes its reaction, possibly through another interface. Three rounds of
filters on those reactions left six scripts failing.

## Options

| probe | result |
|---|---|
| UDP from the /30, with filters (0.3) | `subnet_probe_reaches_another_guest`, `late_probe_reply_changes_neighbor_caches`, `restart_leaves_migrated_macvlan_unreachable`, `failover_with_rp_filter_is_lost` and `failover_with_arp_announce_is_lost` fail |
| ARP from 0.0.0.0 and a foreign MAC | [tried earlier](bugs/subnet-probe-reaches-another-guest.md): always answered, but a conflict for a guest that is testing the address (RFC 5227) |
| The same from the port's own MAC | not built: the answer of a container behind a bridge stays in the guest |
| **The same with hardware type 6** | all five pass, and 59 lines of filters and the ICMP parser go |

Linux accepts the types 1 and 6 on Ethernet, and answers a request from 0.0.0.0 before any route lookup, without a cache entry. Conflict detection runs in user space,
and the socket filters of systemd (`arp-util.c`) and dhcpcd (`bpf.c`) accept only type 1, which was read in their sources. Other clients were not checked.
So only a further MAC gets this form, in a unicast frame, and only with the retry of an unanswered probe. RFC 5227 defines a probe as a broadcast.

## Repeated failovers

[Two attempts](bugs/repeated-failover-counts-as-duplicate.md) to tell a failback from a duplicate failed, because a duplicate with `rp_filter` missed the probes too. It now answers.
A superseded further MAC begins a new stay if it announces an IP at which it has missed every form. Any other frame continues the old stay,
so a duplicate that ignores ARP is still reported unless it sends only announcements. `repeated_failover_counts_as_duplicate` and `duplicate_with_rp_filter_is_not_reported` both pass.

## What remains

A further MAC that sends nothing and answers no probe stays where it was. Several ports may list it, so an activation cannot claim it: the migration of its owner
and that of an idle standby give the destination the same calls and the same frames, and the standby would take the MAC from a working owner.
The same holds for an unmanaged guest that is attached ahead of its arrival. `vm activate` claims the port's own MAC without a probe.
