# A flapping link keeps the flood lease, and its rack gets no third-party broadcast

Found by an independent tester (a model). `test/bugs/forwarding/damped_lease_holder_drops_broadcasts.py` shows it.

- **Promise:** X12 and docs/third-party-switches.md (dropped for 0.3 to 0.7 s if the holder loses its link); C3 and X9.
- **Trigger:** a rack has two switches, and a host behind FRR sends broadcasts. The link of the lease holder fails for 150 ms, five times, 2 s apart. The other link has no fault.
- **Expected:** a gap of at most 0.7 s per failure.
- **Got:** no broadcast arrives for 9.2 s, from the second failure until 3 s after the last. That includes the host's ARP requests. Two failures of 110 to 230 ms give 3.0 to 3.2 s. By the code, it lasts as long as the link flaps.
- **Runs:** 3 of 3, and 5 of 5 with two failures. **Control** (the other link flaps): no loss, 2 of 2.
- **Released build (0e3c786):** fails too.
- **Cause (from the code):** from the second fall, `isDamped` (internal/edge/links/damping.go) keeps the link's record down. The gateway withdraws the type 3 route of that switch, so FRR sends it no copy. `RequestFloodLeases` (internal/edge/links/floodlease.go) looks only at the local state, `IsWorking`. The link is back before the lease of 300 ms expires, so the holder renews it, and the sibling discards its copies.
- **Not affected (from the code):** a holder that has a type 3 route through another rack of that tenant segment.

## Fix

A switch requests no lease for a link that it has last advertised as down, if a sibling's link is as good. The lease expires, and the rack grants it to the sibling after the usual guard interval, so no copy is delivered twice.
The script's longest loss fell from 7.2 s to 0.47 s.

**Cost:** a holder that gets copies through another rack now hands over too, which drops 0.3 to 0.7 s of them.

**Test:** `edge.TestDampedLinkYieldsTheFloodLeaseToSibling`.
