# locate_omits_stale_switch

- **Promise:** O25.
- **Trigger:** A switch is cut off from its reflectors. The last VM of a tenant segment leaves its rack. `locate MAC --all`.
- **Expected:** Exit 1, and the switch is named: it imports the tenant segment, answers, and has the old location.
- **Got:** Exit 0, "4 of 4 nodes asked agree". The script uses `import: all`; the default gave the same result once. `show mac MAC` shows the disagreement.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. Another VM stays in the old rack.
- **Cause:** internal/ops/operator/locate.go:91 to 95 asks only the switches of racks that have a live address now.
- **Suggested fix:** Always ask the switches of the recent racks, and with `--all` every switch. Ignore those without a table of the tenant segment.
- **Same mistake:** With `import: all`, other switches are never asked.

## Fix

`locate` asks the switches of the recent racks, and with `--all` every switch. It leaves one out only if that says that it has no table of the tenant segment. Cost: `--all` makes up to two queries per switch.

Found by an independent tester (a model). `test/bugs/operator/locate_omits_stale_switch.py` shows it.
