# locate_truncates_matches

- **Promise:** O25.
- **Trigger:** Twenty tenant segments use 192.168.0.1. `evpn locate 192.168.0.1`.
- **Expected:** Every VM, or a note that the list is incomplete.
- **Got:** 16 of 20 VMs, no note, and exit 0. The limit is not documented.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. Ten tenant segments.
- **Cause:** internal/ops/operator/locate.go:16 and 36.
- **Suggested fix:** Request one more record, and ask for `--vni` if it exists.
- **Same mistake:** By the code, tombstones count towards the 16 in `findLiveRecord`, which `forget` and `trace` use.

## Fix

The search gets every match. `locate` lists 16, live ones first, and exits 1 with the count if there are more. `forget` and `trace` see all of them. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/locate_truncates_matches.py` shows it.
