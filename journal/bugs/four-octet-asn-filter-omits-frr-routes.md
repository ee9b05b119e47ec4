# With a 4-octet AS number, a filter for `ASN:VNI` omits the routes of FRR

- **Found by:** an independent tester (a model).
- **Promise:** X1, X9; docs/third-party-switches.md: "Every route has the route target `ASN:VNI`". The filter itself keeps X4, so the documents may be what needs the fix.
- **How it shows:** With `asn: 4200000001` and `route_targets: ["4200000001:100"]` for two FRR switches, their hosts reach the VMs but not each other.
- **Cause:** FRR advertises 59905:100. The gateway accepts that as `ASN:VNI`, but `filters` compares exactly, and no document says to list both.
- **Workaround:** `route_targets: ["4200000001:100", "59905:100"]`.
- **Release:** In 0e3c786 the hosts reach neither each other nor the VMs, and the script's setup fails.

Test: `test/bugs/gateway/four_octet_asn_filter_omits_frr_routes.py`.

**Fix:** a listed target of the fabric's own 4-octet AS includes the form that FRR derives. X4 was first read as forbidding that. But the gateway already takes both forms for one tenant segment, so the
client learns of no other tenant. A target of another AS gets no second form, since nothing says that its low 16 bits name the same thing.
