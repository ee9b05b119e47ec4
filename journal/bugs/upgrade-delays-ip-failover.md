# An IP failover between steps 3 and 4 of the upgrade is late for a border router

- **Promise:** O35.
- **Trigger:** The first half serves and is still drained, and an IP passes to another guest.
- **Got:** FRR's packets reach the new owner after 0.9 s, or after 4.4 s if the flow had begun 1.5 s earlier. Routed guests follow within 40 ms. Before [the raised preference](../raised-preference.md) FRR's flow was lost until step 4.
- **Cause:** Read, not traced: a rack sends the announcement to its active link, and the halves exchange no records. The drained switch has the former owner until it verifies a destination in VXLAN, at most every 5 s.
- **Not built:** the lowest preference for a rack whose links are all on standby. FRR's host routes would then stay with 0.4 while its prefixes change their best path, which [deletes a Router's MAC](../frr-anchor-routes.md) if one family has no host route.

A lead of a tester (a model). Open. `test/bugs/clients/upgrade_delays_ip_failover.py` fails in 10 of 10 runs, and its control passes.
