# `show routes --rack` omits prefixes

Found by a tester (a model).

- **Symptom:** With 1,000 routes in the fabric, a rack's prefix was missing without a warning.
- **Cause:** The command filtered after the node had truncated.
- **Fix:** The node filters by rack.
- **Tests:** `test/bugs/clients/show_routes_omits_prefixes_of_rack.py`, `TestRoutesOfIPSkipFaultsAndFilterPrecedesLimit`.
