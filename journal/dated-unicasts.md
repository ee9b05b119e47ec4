# A unicast that outlives its tenant

## Problem

A switch's own queues drop a frame whose sender is deleted, but a socket and the underlay know nothing of that. Two scripts showed it on real processes:
[at a paused ingress or egress](bugs/paused-switch-delivers-to-next-tenant.md), datagrams reached the VNI's next VM with the same MAC, and [after a delay on a link](bugs/delayed-frame-is-routed-in-next-network.md) they were routed in the VNI's next network.

## Options

| option | result |
|---|---|
| A node discards its socket after a stall | not built. It misses the underlay, and a pause between the check and the send |
| Kernel receive times | the same, and they cost a control message per datagram |
| A tenant's identity in each frame | the fabric has none for a bridged VNI, so it would be a new feature of the API |
| A maximum age for every frame | a step of fabric time, or a slow link, would then stop running flows |
| **The receiver compares the send time with its own beginning** | chosen. A wrong date can affect only a port or a subnet of the last 34 s |

A multicast already had that date and that rule. A tunneled unicast had two unused bytes for it, and 0.4 ignores them.

- On the first link the date displaces the stamp of steering, which would double the datagrams of a sparse flow. So the ingress derives it from the last-seen stamp, which is in its own clock.
- That stamp is a lower bound. My first draft took it as it is, but a device with a lasting backlog keeps it at the start of that backlog, and a busy guest would have reached no new VM for 30 s. Beyond 100 ms the rack now dates the frame itself.
- The rack drops a frame from over 500 ms before its port's attach, and the ingress routes none from over 500 ms before the last change of its subnet. Without that margin, the lower bound could drop the first replies to a new guest.
- A port that returns from an aborted migration takes any frame. At first [a restored one did too](bugs/restored-port-gets-former-tenant.md). The frames of an emulated VM are not dated.

**Cost:** a guest's unicast has 24 more bytes on the last link, within the room that `underlay_mtu` already leaves.

## What remains

| remainder | why |
|---|---|
| The next tenant arrives within 500 ms of the frame's sending | **no design closes all of it.** To the fabric, the next tenant's VM is the same as a restarted one, and two machines can order a send and an attach only to within their clocks' error. A tighter bound costs first replies |
| A frame from a third-party switch | **cannot be closed here:** VXLAN has no send time |
| A frame that the underlay holds for over 34 s | the date has 16 bits. A switch that was paused that long drops [the frames that may be old](bugs/resumed-switch-drops-unicasts.md) for a second |
| The ingress has just restarted and has no fabric time, or neither the egress nor its rack has | dropping undated frames would break the forwarding of a cut-off node |
| A frame in the socket of a paused rack process | no leak: that process reads its socket before it can complete a detach and an attach, and the date covers it too |
