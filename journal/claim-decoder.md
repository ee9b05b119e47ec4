# One decoder says what a frame claims

## Problem

A tester (a model) took the gateway's address or a declared IP in three ways, from a port without `--ips`: a router solicitation, ARP behind two priority tags, and an advertisement without a link-layer address behind a hop-by-hop header.
`DecodeIPClaim` listed the encodings that it knew, and took every other frame for harmless. `DecodeSender`, which serves `--ips`, already followed every encapsulation, and held.

## Decision

`DecodeSender` now says whether a frame asserts an IP, and which. The strict decoders only choose a stronger kind for a plain and valid message. Anything else is the weakest claim, which takes no IP from an owner that answers.

Reading Linux's receive path for the same mistake gave four more encodings:

- a redirect, which sets the target's MAC, or with the gateway as its source a route;
- a payload length of zero before a hop-by-hop header, which Linux reads to the end of the frame;
- an advertisement from an IPv4-mapped source;
- two link-layer addresses, of which Linux takes the first, and `DecodeND` took the last.

## What failed

I first dropped every IPv6 packet that `DecodeSender` refuses, at every port. `forwarding/crafted_frames_pass_declared_ips` failed, rightly: a port without `--ips` is promised to pass such packets, and most are no neighbor discovery.
An invalid frame now still yields the IP that it names, so no drop is needed.

## The check

`TestWhateverChangesALinuxGuestIsAClaim` writes generated frames to a real kernel, as a host and as a router, and requires a claim of each IP whose entry changes. The former decoder fails it within 40 ms.
In a run of 600,000 frames, 54,373 changed the guest, and each was a claim.

## What remains

Neighbor discovery whose header is in a later fragment is no claim. Linux discards it, as RFC 6980 and RFC 8200 require; a guest that does neither needs `--ips` on its neighbors.
