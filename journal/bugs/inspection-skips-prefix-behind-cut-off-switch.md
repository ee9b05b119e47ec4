# Inspections skip a prefix behind a cut-off switch

Found by a tester (a model).

- **Symptom:** They named the default router, while every packet reached the VM of the prefix.
- **Cause:** A route had a fault if no reflector heard its rack's switches. Forwarding tests the path.
- **Fix:** A switch answers by the test of its forwarding, `MayReachRack`. A reflector cannot tell a dead switch from a cut-off one, and marks the route `unheard`. `locate` and `trace` then ask a switch, twice, because the first query starts its probes. That adds 0.7 s in this case.
- **Tests:** `test/bugs/clients/inspection_skips_prefix_behind_cut_off_switch.py`.
