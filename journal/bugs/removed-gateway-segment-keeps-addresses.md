# A tenant segment that leaves `gateway.segments` keeps its third-party addresses

Known from the documents of 0.4, which asked the operator to withdraw the routes first.

- **Symptom:** the addresses stayed until `evpn forget`, also for the VNI's next tenant.
- **Cause:** a gateway ignored each record outside its list. During a rolling restart that adds a tenant segment, one with the old list would otherwise withdraw what another imports, again and again.
- **Fix:** it withdraws only the records that it has at its start, once the speakers have sent their routes. A gateway that still has the tenant segment imports them again, and the last restart removes them for good.
- **Cost:** a gateway that restarts with the old list after another has added a tenant segment withdraws its addresses for about a second.
- **Not attempted:** the addresses of a tenant segment that leaves a link's `segments` stay as docs/security.md says.
- **Test:** `test/bugs/gateway/removed_segment_keeps_addresses.py`.
