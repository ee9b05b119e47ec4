# Upgrading a running fabric to session version 3

## Problem

Nodes of 83e89df and of version 3 refuse each other's sessions, and no second protocol is kept. VMs that do not move must keep their traffic.

What still works between the builds decides the order:

| between | works | does not |
|---|---|---|
| new rack process, old switch | BFD, frames, learning, managed announcements | an unmanaged VM gets no verdict, so it stays `pending` |
| old rack process, new switch | BFD, frames, managed announcements | frames are not dated, so unmanaged VMs are neither learned nor aged |
| old switch, new switch | the tunnel format | a store has no attachments, so a new switch does not know an old one, and drops its packets as `unknown_source` |

The first two rows put the rack processes first. The third rules out a rolling restart.

## Options

Measured on 12 switches, 4 reflectors in two sites, 12 racks and 343 VMs, with UDP flows between guests on TAP devices, 10 ms apart.

| option | longest loss | |
|---|---|---|
| all reflectors, then one switch per second | 8.4 s | The new switches reach only racks that already have a new switch. The loss grows with the fabric |
| two halves, each a complete fabric | 0 and 10 ms in two runs | chosen |
| reflectors derive attachments from their `switches` | not built | It would permit any order. But each restart would be an undrained failure, and at every cold start the absent switches would count as silent witnesses of a survey |

A frame stays in the half that it entered, and each half has a link into every rack. So no packet crosses between the builds, and one ingress still names each rack once.
The two runs had an `address_timeout` of 3 s and 2 s, and waited 8 s after each step: neither half timed out a VM.

`TestUpgradeFromPreviousRelease` lost no datagram in steps 3 to 6 in seven of eight runs, and 10 ms of traffic in step 4 of the other.

## What the steps had to work around

- **The old build forgets a drain,** so a new switch would attract traffic before its half is complete. A switch without a table keeps its links down, which leaves time to drain it again.
  That is why the switches precede the reflectors. `evpn drain --force` then exited 2, because it waited for a reflector; it no longer does.
- **Old switches demote themselves.** Half of their witnesses are silent, so some mark their links standby, and racks rank that below a drained switch. Racks can therefore move in step 4, and not only in step 5.
  I expected loss when the reflectors of step 4 restart 8 s apart. One run had no gap above the host's noise of 0.16 s, but nothing prevents one, so the steps restart them together.
- **One old reflector must stay.** A switch without any also ranks below a drained one.

## What remains

- The old rack process saves no VMs and cannot pass on its descriptors, so each guest loses its carrier once. Restart and attach took 80 to 280 ms. In three of eleven runs of the test a guest lost 0.8 s of traffic, with a silence of up to 1.2 s.
  The likely cause is that Linux discards its neighbors with the carrier, and repeats a lost ARP request after 1 s. Migrating the guests first avoids both.
- Racks that form an odd cycle over their switches have no two such halves. One of them needs a further link, or loses its traffic for part of the upgrade.
- The order was not tried at full size, or with delay between sites.
