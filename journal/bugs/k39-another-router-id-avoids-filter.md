# K39: a speaker avoids its filter with another router ID

- **Promise:** `filters` in docs/standard-speakers.md.
- **Trigger:** A speaker in `allow` sends another router ID, as FRR does by itself when its highest address changes.
- **Got:** It is sent every route.
- **Cause:** A filter named only the router ID, which the speaker chooses.

## Fix

A filter also applies by source address: its `sources`, or by default the address that equals its router ID, as for a gateway's VTEPs.
A speaker that matches several filters gets their common targets. One that matches a filter in both ways gets that one alone, so speakers behind one address keep theirs.

A speaker whose source differs from its router ID needs `sources`, because the file does not say where it connects from. Speakers that share a source can still take each other's router ID.

Tests: `test/bugs/gateway/k39_another_router_id_avoids_filter.py`, `TestAnotherRouterIDAvoidsNoFilter`.
