# A prefix behind a cut-off switch goes to the default route

Found by a tester (a model). 20 of 20 datagrams reached another VM, while the VM's own IP worked.

Cause: only the reflectors' view counted as a path.

Fix: [the router runs the path search](../gateway-reach.md#prefixes).

Tests: `forwarding/prefix_behind_cut_off_switch_is_misrouted`, `irb.TestPrefixStaysBehindUnheardSwitchUntilNoPathIsFound`.
