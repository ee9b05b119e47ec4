# Routed flows ignore a third party's per-ES withdrawal

Found by a tester (a model).

**Promise:** X10, B6: one per-ES withdrawal redirects all addresses of a third-party Ethernet segment. R1: a routed packet fails over like a bridged one.

**Trigger:** two VTEPs advertise a multihomed host with its ESI and both labels (symmetric IRB). One loses its link, and withdraws its per-ES route.

**How it showed:** 5 s later all 40 bridged flows use the other VTEP, but 18 to 24 of 40 flows from another subnet still go to the failed attachment. They stay until the speaker withdraws each type 2 route.
4 of 4 runs; the control, without the second label, passes.

**Cause:** `convertPrefixRoute` (internal/interop/gateway/prefiximport.go) makes a host route without the ESI. It is the longest match, and `findExternalHop` (internal/edge/irb/nexthops.go) tests only that its VTEP is reachable.

**Not fixed.**

**Test:** `test/bugs/gateway/routed_flows_ignore_segment_withdrawal.py`.
