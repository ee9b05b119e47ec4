# A new VM does not get its `--ip` from a binding

Found by a tester (a model). With no fault, a silent VM got no packet for 35 s or more while a deleted VM or an undeclared guest had the binding.

Cause: a route was compared only with other routes, and the rack never probed `--ip`.

Fix: [a new route with a rival is probed and bound](../ip-owner-function.md#rule).

Tests: `forwarding/first_declared_ip_stays_with_binding`, `edge.TestNewRouteClaimsItsIPFromBinding`, `rack.TestRouteIPIsPolledAfterMissedProbesOfSwitch`.
