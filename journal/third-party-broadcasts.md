# Broadcasts from a third-party switch

**Problem.** A third-party switch sends one VXLAN copy of a broadcast to each switch with a type 3 route. The copies name no
rack, so each switch delivered into the racks for which its own table elected it. Whenever two tables differed, a rack got both
copies, which breaks the promise of no duplicates. `TestBroadcastsFromFRRAreNeverDuplicated` sends one numbered broadcast per
millisecond from a host behind FRR 8.4, and injects each fault twice per switch.

| fault | most duplicates in one event, before | after | longest gap before | after |
|---|---|---|---|---|
| link failure | 1,357 | 0 | 142 ms | 304 to 680 ms, over all four faults |
| loss of the reflector | 336 | 0 | under 100 ms | |
| pause | 1,771 | 0 | 172 ms | |
| kill | 1,847 | 0 | under 100 ms | |

Wrong guess: that one failure and return would reproduce it. The first version of the test saw at most 7 duplicates, and none after a link
failure. The large counts need a second failure of the same switch: its link's record is then damped, so the sibling keeps forwarding
while the switch already elects itself.

## Options

Only the last was built.

| option | result |
|---|---|
| The wait timer of RFC 7432, or the carving time of RFC 9722 | bounds nothing: a switch that is cut off from the reflectors stays elected in its own table, and damping delays a record by seconds |
| One type 3 route per tenant segment, whose switch floods as an ingress | two gateways can disagree on that switch, and the third party then sends two copies. Every rack would also depend on one switch |
| A lease between the siblings | two switches cannot tell a partition from a failure, so it either duplicates or never fails over |
| The rack drops the second copy | a LAG does not compare frames, and the promise counts before any filter |
| The rack leases the right to deliver to one of its distributing links | chosen. Two switches that can both deliver into a rack both reach it, so it is always available as an arbiter |

The switch counts the lease (300 ms) from its own request, so a grant that waited in a socket during a pause is already expired, and no clocks are
compared. A new holder discards copies for 200 ms more. That drains its socket, and covers a copy that is slower than the one which the previous holder delivered. A restarted rack
grants nothing for one lease. The lease does not revert, so the return of a switch costs no broadcast.

## Costs and limits

- A failover of the holder drops third-party broadcasts for about 0.5 s instead of 0.15 s. The promise allows 1 s.
- All third-party broadcasts of a rack use one link, where HRW spread them by tenant segment.
- A switch with `vxlan: true` sends 20 requests a second per link while it reaches a third party. In the first version it always did, so a holder on the side of a
  partition without a gateway would have kept the lease and got no copies. If a partition separates two third parties, a rack gets the broadcasts of the holder's side only.
- Plain VXLAN has no identity per frame. So no design excludes a duplicate if the underlay delays one copy by more than the guard interval
  beyond the other, across a change of the holder.
