# Inspections follow a prefix that no switch uses

Found by a tester (a model).

- **Symptom:** `locate` found nothing and `trace` named a dead VM, while a shorter prefix had the traffic.
- **Cause:** `DescribeRoutes` returned the longest match, wherever its VM was.
- **Fix:** A route has a `fault` if its VM is not in its rack, or that rack has no link, and the routes of an IP skip those as a switch does. `trace` takes the receiver from the frame that the switches deliver. `locate` has no flow or ingress, and asking a switch would make that import tenant segments, so it applies the rule to a reflector's table.
- **Tests:** `test/bugs/clients/inspection_follows_unused_prefix.py`, `TestRoutesOfIPSkipFaultsAndFilterPrecedesLimit`.

`clients/inspections_name_receiver` compares the three commands with real packets on generated fabrics. Its seeds 1 to 21 pass, and 0.4 fails 18 of 60 checks of seed 3.
