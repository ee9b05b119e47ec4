# A speaker with `filters` gets no type 4 route

Found by an independent tester (a model). `test/bugs/gateway/filter_drops_ethernet_segment_routes.py` shows it.

- **Promise:** X1 (types 1 to 5 are reflected) and docs/standard-speakers.md ("ES-Import included"). X4 holds as written, but no value of `filters` permits these routes, and the docs do not say so.
- **Trigger:** two speakers of one Ethernet segment have a filter for their tenant segment's route target. Both request their ES-Import target by RT constraint.
- **Expected:** each gets the other's type 4 route.
- **Got:** type 2 routes pass, and type 4 routes do not. By RFC 7432 section 8.5, each would elect itself designated forwarder, and their hosts would get every broadcast twice.
  That consequence was not run: the speakers are scripted, and the test kernel has no bond device for FRR's multihoming.
- **Runs:** 2 of 2. **Control** (no `filters`): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `buildFilter` (internal/interop/rib/filter.go) keeps only configured targets. A type 4 route has only an ES-Import target, for which `route_targets` has no syntax.

## Fix

A filter also permits each ES-Import target that the speaker advertises itself, for routes that have no other route target. RT constraint still applies.
To exempt every type 4 route would show a speaker without RT constraint all Ethernet segments, and a syntax in `route_targets` would be a new setting.

**Cost:** a filtered speaker that guesses an ES-Import target gets its type 4 routes, but no route of a tenant segment. Each new target starts a scan of the table, as an RT constraint route does.
That waits for a scan in progress, such as the initial table.

Go tests: `TestFilteredPeerGetsRoutesOfItsEthernetSegments`, `TestEthernetSegmentRouteNeedsMembershipOfFilteredPeer`.
