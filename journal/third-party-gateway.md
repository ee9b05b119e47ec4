# The gateway to third-party switches

**Problem.** Standard speakers and switches used the same reflector but separate tables, so FRR could not join the fabric.
Standard routes have no version, disappear with their session, and order moves by a 32-bit number. Fabric records have none
of those properties.

## Where third-party state lives

Only the first option was built. The others were rejected on paper, so they have no numbers.

| option | result |
|---|---|
| Import as ordinary records: a VTEP is a switch without a port, its hosts and each Ethernet segment are racks, a type 3 route is a record with the rack's reserved MAC | chosen. No wire or store change. Feeds, digests, reclaim, `locate` and mass withdrawal work unchanged |
| A second table and feed to the switches | a second resynchronization protocol, and a second lookup per packet |
| A border switch that relays all traffic | no aliasing by our switches, and a bottleneck |

Rack IDs are configured. A hash of the ESI into 23 bits would collide with a probability of about 6% at 1,000 segments
(birthday bound), and the list is the access control in any case.

## Several gateways, one record

Two reflectors import the same route, and see its changes at different times. Forwarding each event would let the slower one
undo the faster one, and the loss of one session would withdraw everything. So:

- Each direction compares state. What a speaker's UPDATE proves is written at once; any other difference only after 1 s.
- The end of a session withdraws nothing. A VTEP is listed in the reflector's adjacency record, like a switch, so
  reachability is the union over reflectors.
- A reflector concludes from the absence of a route only if it has the whole table of every VTEP of that rack.

`TestTwoGatewaysConvergeToModel` runs two gateways under delayed UPDATEs, session losses and restarts.

- **It found one oscillation,** at 60 writes a minute, after 12 cases. An address of a single-active Ethernet segment fell back to the
  rack of its VTEP, and the flag came in a per-ES route that one reflector might lack. The fallback was removed, and such a
  route is refused. 10,000 cases then passed.
- Of three injected defects it caught two (no audit after a session starts, no re-export after a next hop changes). It missed
  the use of a path that graceful restart retains, which has a scripted test now.

## Data plane

- VXLAN cannot say whether a unicast was flooded. Passing it to the destination's switch would deliver one copy per switch of the
  tenant segment, so a switch takes only frames for its own racks. The cost is loss until the third party has seen a move.
- Wrong guess: that the attachment record was enough to admit a source. It outlives the configuration, so reachability is required too.
- Two test failures were the tests' own: IPv6 multicast of a fresh vxlan device raised the drop counters, and a static VTEP that
  sent its ARP to one switch only missed the designated forwarder.

## Cost

`go test ./internal/interop/gateway -run '^$' -bench . -benchtime 1x -count 3`, 200,000 addresses in 200 tenant segments, on a
32-core AMD EPYC VM with a load average of 33. Heap includes the table and the standard RIB.

| | total | longest Advance | heap per address |
|---|---|---|---|
| export, with an IPv4 address | 836 to 920 ms | 4.4 to 4.9 ms | 572 B |
| new next hops after one of two links fails | 593 to 731 ms | 3.7 to 4.7 ms | |
| import, MAC only | 708 to 827 ms | 11 to 21 ms | 594 B |
| import of one per-ES route | 0.012 ms | | |

Per-ES withdrawals are exported before any address. Each exported route is its own UPDATE. Sharing all 1.8 million addresses of the reference
fabric would take about 1 GB by extrapolation; that was not run. Without the setting the gateway is a nil pointer.

Before 0.3, the benchmarks translated 200,000 addresses in 0.7 to 0.9 s, at about 600 bytes each. At 2c38f4e1, on another VM, an export took 0.62 to 0.74 s and 657 bytes each, and an import 0.50 to 0.61 s and 623 bytes.
