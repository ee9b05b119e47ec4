# A speaker with `filters` gets no type 4 route

Found by an independent tester (a model). `test/bugs/connectors/filter_drops_ethernet_segment_routes.py` shows it.

- **Promise:** X1 (types 1 to 5 are reflected) and docs/standard-speakers.md ("ES-Import included"). X4 holds as written, but no value of `filters` permits these routes, and the docs do not say so.
- **Trigger:** two speakers of one Ethernet segment have a filter for their tenant segment's route target. Both request their ES-Import target by RT constraint.
- **Expected:** each gets the other's type 4 route.
- **Got:** type 2 routes pass, and type 4 routes do not. By RFC 7432 section 8.5, each would elect itself designated forwarder, and their hosts would get every broadcast twice.
  That consequence was not run: the speakers are scripted, and the test kernel has no bond device for FRR's multihoming.
- **Runs:** 2 of 2. **Control** (no `filters`): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `buildFilter` (internal/rib/filter.go) keeps only configured targets. A type 4 route has only an ES-Import target, for which `route_targets` has no syntax.

## Status

Open, and not attempted. To exempt type 4 routes from `filters` would send a speaker routes that X4 withholds today. A syntax for ES-Import in `route_targets` would be a new setting.
Multihomed speakers can use RT constraint without a filter.
