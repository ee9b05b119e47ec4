# Inspections skip a prefix that the switches use behind a cut-off switch

Found by a tester (a model).

- **Promise:** R14.
- **Trigger:** The switch of a VM with a prefix loses its reflectors. Another VM has the default route.
- **Got:** Every packet reaches the first VM, but `locate`, `trace` and `/v1/routes` name the second, also at the ingress switch. Both commands exit 0.
- **Runs:** each run fails. `--control` passes.
- **Cause:** `findRouteFault` asks only whether a reflector hears a switch of the rack. Forwarding tests the path, in `Selector.MayReachRack`.
- **0.4:** does not deliver the packets, so the script ends with a setup error.

Not fixed.

The test is `test/bugs/clients/inspection_skips_prefix_behind_cut_off_switch.py`.
