# A reconnection revives routes that were withdrawn at the other gateway

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/reconnection_revives_retained_routes.py` shows it.
- **Showed:** A speaker reconnected with its forwarding state and deferred End-of-RIB. The retained routes restored a host and a link (X14, X10).
- **Cause:** Any open session made its retained paths usable, and after 30 s its table counted as complete although paths are retained for 360 s.

## Fix

A path from before the record needs a complete table ([the rule](silent-session-reverts-moves.md)), and a table with retained paths is complete only at End-of-RIB. The script shows it.
