# MAC Mobility decides among the type 5 routes of a subnet

- **Found by:** an independent tester (a model), from a public bug report of another implementation.
- **How it shows:** a backup border router whose route has a MAC Mobility community beats the primary's higher LOCAL_PREF.
- **Cause:** `comparePreference` compared the sticky flag and the sequence number for every route type.

**Fix:** they order only routes that locate one host: type 2, and type 5 with a whole address as its prefix. The second keeps the released behavior for fabrics that advertise moving hosts as /32 or /128 routes.
The RIB's model test had the same wrong rule for type 1 routes, and now has the corrected one.

Test: `test/bugs/gateway/prefix_route_ignores_mobility.py`.
