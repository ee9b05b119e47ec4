# IPs that move without an announcement

## Problem

A switch answers ARP from its table, so the new owner of an IP never sees a request. If it sends nothing, the old MAC was
answered until it aged out. The same held when the new owner was behind a third-party switch, where no switch can probe it.

## Options

Only the last was built.

| option | why not |
|---|---|
| Flood the first request for each target | most requests are the first at their switch, so little would be suppressed |
| Flood a repeated request | Linux keeps the wrong answer for about 30 s before it asks again, and it needs state per requester |
| Probe more often | steady-state datagrams for every address |
| **Answer, and have the owner's switch verify** | one tunneled probe, one probe and one reply per answered request, at most 100 a second per tenant segment and ingress. An idle fabric pays nothing |

- The first answer is still wrong. The announcement of the new binding corrects the cache.
- A failed verification withdraws only an IPv4 address. An IPv6 binding may be the only target at which a paused VM can be probed.
- Found by reading before any run: a verification that replaced the aging task would let requests keep a deleted IP alive, so a failed one
  continues as aging. And a rack answers a probe of an emulated managed VM by an announcement, which proves nothing about the IP, so
  probes of an IP now carry a target MAC and get an ARP reply.

## No acknowledgement of bindings

A barrier would have to cover a second kind of key in the claims, the replica's copy and the disk position, and no caller
waits for it: a guest announces an IP and gets no verdict. The harm of a lost binding is an answer with the former owner.
Verification repairs that at the first request (`TestOneRequestRepairsLostBinding`), so the barrier was not built.

## Memory of a binding

Two Go maps and a slice per MAC became two chained hash indexes of 32-bit links, and reordering the fields made the record 48 bytes.
The two changes were measured only together. `go test ./internal/replication/table -bench MergeBindings -count 3`, three runs of one and then
of the other, on a 32-core AMD EPYC VM with a load average of 74 to 90:

| | bytes per binding | ns per merge |
|---|---|---|
| maps | 157 | 942 to 996 |
| chained indexes | 69 | 799 to 928 |

## Virtual MACs

A rack hosts a VRRP MAC on the port that last sent from it, and forgets it when a link delivers a frame from it. The switches see an
unmanaged VM, so they did not change.

## Addresses of a removed VTEP

Any reflector withdraws them, because the last gateway may be gone too. The first version failed with one reflector: attachments are not
stored, so after its restart nothing marked the rack as a third party's. Switches now upload those attachments. A tenant segment that leaves `gateway.segments` is
[cleaned up at each start](bugs/removed-gateway-segment-keeps-addresses.md).

## The first answer

In 0.3 the first request after a silent move got the former owner, and so did one after an overlap of over 5 s or a claim past the rate limits.
All three are answers from a stale binding, so a learned binding now gives none: the ingress forwards the request to the owner as unicast (RFC 9161 section 3.4).

| option for a silent owner | result |
|---|---|
| Wait for the requester's retry, which the tombstone floods | not built: resolution takes 1 s |
| The ingress keeps the request, and answers it when the new binding arrives | not built: state for every request, since it never sees the owner's reply, and no answer for an owner that cannot be bound |
| **The verification carries the request, and the owner's switch floods it with its search** | the new owner answers it. `silent_ip_move_gets_former_owner` passes, and `silent_move_fails_first_request` resolves 8 of 8 placements within 0.7 s with no stale frame |

The copy follows the probe in the same frame, so a switch of 0.3 ignores it. `arp_burst_for_known_ips_is_dropped` still floods none of 1,800 requests.

**Cost:** such a request takes a round trip to the owner, and gets no answer while the owner is paused.

**Remains:** a declared IP is answered from the table, which H16 promises. At the ingress, an owner that has just removed it and one that has not give the same history.
An address stores no rank, so its IP counts as declared unless it has a binding. In 0.4 an undeclared one got that only at the first request, whose answer could therefore be wrong.
It now gets one at its first ARP packet or answer to a probe (`silent_move_of_first_ip_gets_former_owner`: 0 of 6 runs passed, now 10 of 10). That costs a binding of 69 bytes for each guest without `--ip` that nobody contacts.

A late restore adds no binding. That gives no wrong answer and loses nothing irreplaceable: an unbound IP is flooded, and the reply binds it.

## Declared IPs

`silent_move_of_declared_ip_gets_former_owner` shows what remains. The wrong entry lasts until the announcement that the same request causes, after about 200 ms.

| option | result |
|---|---|
| Direct every request to its owner | tried: one condition in `AnswerRequest`, and the script passes. No switch then answers from its table, which the documents promise. Four tests of `edge` fail for that, and `paused_guest_loses_arp_reply_of_switch` cannot set itself up |
| The ingress holds the request, probes the owner itself, and then answers from the table | not built: the same round trip for every request, and state besides. The probe's answer takes no relay, so it would need a timeout that answers unverified |
| **Direct the request if another record has the IP** | covers every move that the table could know of |

**Proof.** In one history the declared owner is stopped and keeps its IP. In another it has removed the IP, and a silent guest has added it. Every node gets the same input in both until a probe reaches the second guest.
H16 requires the declared MAC in the first (`TestSwitchesAnswerForEveryDeclaredIPOfHost`), and a right answer excludes it in the second. So an answer must wait for a broadcast search, and is then none from the table.
H16 is a released promise, and was kept. Directing every request was built a second time for 0.5, and undone for that reason.
