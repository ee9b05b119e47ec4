# A route that a full rack has refused is never imported

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/route_refused_at_limit_is_never_imported.py` shows it.
- **Showed:** A host moved to a VTEP at `limits.addresses_per_rack`. Its record stayed at the old VTEP, also after the rack had room (X9, X11).
- **Cause:** A refusal was final.

## Fix

Each rack keeps its refused addresses, and every second tries them until one is refused again. The old location is withdrawn at the refusal. The script shows it.
