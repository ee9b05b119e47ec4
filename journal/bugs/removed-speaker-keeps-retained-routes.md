# A speaker that is removed from `allow` keeps its retained routes

- **Found by:** an independent tester (a model), as a lead.
- **How it shows:** A speaker with graceful restart loses its connection, and a reload removes it from `allow`. The other clients keep its routes until its restart time and long-lived stale time end.
- **Cause:** `Reflector.Reconfigure` applied `allow` only to open sessions.
- **Fix:** it also deletes the stale paths of each source whose last address is not allowed (`DeleteRetainedPaths`).
- **Cost:** a speaker that is renumbered during its restart loses them too, once the old prefix is removed.

Tests: `test/bugs/gateway/removed_speaker_keeps_retained_routes.py`, `TestRetainedPathsEndWithPermissionOfTheirSource`.
