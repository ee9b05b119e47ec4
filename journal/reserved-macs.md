# Reserved MAC addresses

## Problem

A probe's source MAC is `be`, the switch's tag of 16 bits, and a nonce of 24, so that a stock guest returns both. 0.3 therefore refused every address that begins with `be`.
Linux draws one for 1 in 64 devices. An attach could name another, but a host behind a third-party switch was silently unreachable.

## Options

| option | reserved share of random MACs | why not |
|---|---|---|
| a longer prefix, such as `be:ff` | 1 in 16,384 | it takes 8 bits from the tag or the nonce, and no node of this release would recognize the probes of a 0.3 switch |
| only the tags of a rack's own switches | about 1 in 1 million | a MAC would work in one rack, and be unreachable from another |
| **recognize a probe by its MAC and its IP together** | 1 in 2 million | |

A probe already has an IP that no host may have: 169.254.255.1, or `fe80::be00:0:0:TAG`. Its reply is addressed to that. So no frame between nodes changes, and 0.3 interoperates.
A node of 0.3 still takes each `be` address for a probe, so such guests work only after the upgrade.

Two ranges stay reserved. `be:ff:ff` names racks and searches. `be:00:00` is the source of a rack's own probes, which may have VLAN tags, or no sender IP.
A port, a switch and a VXLAN ingress each drop a host's frame that has both a probe's MAC and its IP.

Tests: `TestProbeDiffersFromVMWithTheSameMAC`, `TestGuestsMayHaveMACsOfProbes`, and the script `third_party_mac_with_reserved_prefix`.
