# Outranking the routes of a silent gateway

## Problem

A border router keeps the routes of a silent gateway until its hold time ends. They tied with those of the other gateway, so FRR 8.4.4 [kept sending to a dead switch](bugs/silent-gateway-keeps-dead-next-hop.md).
By reading, the same holds for the former rack of a VM that moves meanwhile. A gateway cannot withdraw another's route, only outrank it.

## Options

| option | result |
|---|---|
| BFD on standard sessions | not built: a feature, and each speaker must enable it. It alone would cover bridged hosts |
| A higher LOCAL_PREF for all routes while a reflector is missing | not built: each restart of any reflector would send every speaker the table twice, and a failover would wait behind that |
| A higher one for a route that avoids a failed switch | not built: it needs no state, but covers no move, and ends the equal paths of a prefix whenever one of its racks has lost a link |
| The time of the change as LOCAL_PREF | not built: it would override every policy of the operator |
| **101 for a destination that has changed since 5 s before the mesh became incomplete** | see below |

| longest loss from FRR, `timers 3 9` | before | after |
|---|---|---|
| 12 VMs, a silent gateway and a dead switch, 4 runs | 7.0 s for 7 of them | 0.2 s |
| a prefix behind a VM, the same faults, 1 run | 8.9 s | 0.2 s |
| a restart of either gateway, 4 new VMs at 500 packets a second, 6 runs | 0 | 0 |

The 5 s cover a switch whose death is detected before the gateway's. All routes of a prefix rise together, so that they keep sharing the flows. Anchors never change.
The preference returns to 100 with the complete mesh, or else the next silent gateway would hold 101 too.

**Cost:** 8 bytes per exported address, and an entry per exported prefix. A changed destination is sent once more when the mesh is complete, and so is the whole table of a gateway that has started without one.
Meanwhile it outranks an equal prefix that a third party advertises with 100.

## What remains

- If a reflector was missing before the gateway fell silent, both have 101 for what had changed by then, and tie as before.
- Nothing outranks the route of a destination that is gone.
- [Bridged hosts](bugs/silent-gateway-keeps-dead-alias.md) choose by type 1 routes.
