# A recovering reflector stops routed traffic that flows without any reflector

**Found** by a lab run with random faults: 96 switches, `import: on_demand` and networks. Promise: B5, and the rule that routing reaches what bridging reaches.

**How it showed:** 9 `isolated_drops`. The only reflector in reach had recovered for 4 s. Switches held routed packets for VMs whose records they had, some in their own racks, and dropped them after the search's timeout.

**Cause:** a routed packet waits for the lookup of its IP, also if the table has an owner. A cut-off switch skipped that wait. One with a lease from a recovering reflector did not, although that answers no lookup.

**Fix:** without a synchronized feed, a switch routes an IP by the owner that its table has. An IP without one still waits, because a search could end in an ICMP error for a host that exists.

1,500 seeds of `--focus on_demand --routing --ip-reuse` from 991000000 had 27 with `late_failovers` before, and 12 afterwards. The four of those that were read wait for a lookup behind loss or a recovery, which is a known issue.

**Test:** `TestPartialTableRoutesByItsRecordsWhileTheReflectorRecovers`.
