# Conformance of standard sessions

**Problem.** A review against the RFC texts found nine faults in the standard RIB. Each was taken as one instance of a kind, and the code was
searched for the others. Every row has a test that failed before the change.

| kind | reported | also found |
|---|---|---|
| Selection is not a total order | MEDs of two neighboring ASes | the last tie went to the router ID, not the peer address |
| A reset restarts a timer | the long-lived stale time | the 360 s stale timer restarted at each reconnection, so a flapping client kept its paths for ever; a second reset deleted paths that RFC 9494 protects; paths survived a reset after the long-lived time had expired |
| A size is estimated, not computed | UPDATEs of 4,071 to 4,096 bytes | the same band below 65,535, where the route went to nobody |
| Validation differs from the RFC | ESI types above 5; a multicast Router's MAC | an all-zero Router's MAC counted as an overlay index; the gateway accepted MAX-ESI as an Ethernet segment |
| A NOTIFICATION is wrong or lacks its data | Cease at a graceful restart; Unsupported Capability | no data in Optional Attribute Error, the state machine errors and the ROUTE-REFRESH error; a path limit deleted our copy of the routes without a Hard Reset, and a received one deleted them although it was graceful |
| An error leaves no trace, or is passed on | a malformed UPDATE; AS4_PATH | attribute discards; AS4_AGGREGATOR |

## Decisions

- **MED.** The RFC's pseudo-code is quadratic in the paths of a route, and every client may advertise the same one. Keeping the best candidate per neighboring AS is linear.
  `TestBestPathIsIndependentOfArrivalOrder` compares it with the pseudo-code. A route with one path skips selection.
- **Message size.** The RIB assumed the longest NLRI, 60 bytes, for a set of attributes. That explains 25 of the band's 26 bytes. The last is the 2-byte length field of MP_REACH_NLRI,
  which the encoder now shortens if a single route needs it. The requirement belongs to the path instead of the attribute set, and is computed instead of stored.
- **ESI.** draft-ietf-bess-rfc7432bis treats a type above 5 as a withdrawal, which the first version followed. RFC 7432 section 9.2.2 gives MAX-ESI a meaning in type 2 routes, and a reflector never interprets an ESI.
- **Router's MAC.** RFC 9136 section 3.2 says both that an invalid MAC is a withdrawal and that the community is ignored if the gateway IP is the overlay index. The more specific rule wins: such a route is reflected.
- **Log.** A message is up to 64 KiB and its log line three times that or more, so a client gets a burst of 64 lines and then one a second. The counters stay exact.
- **Sticky MAC.** A record had no flag for it, so a VM and the gateway overwrote each other. A table entry has no free bit. A new field would have changed the entry, both wire
  encodings and the store. RFC 7432 ranks sticky above every sequence number, so the highest value of the mobility field now stands for it. The switch refuses the claim. A reflector does not, because a table must
  stay the join of its records: a claim that races with the import wins for up to 1 s, until the gateway corrects it.
