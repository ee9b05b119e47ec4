#!/usr/bin/env python3
"""CNI STATUS fails while the server's switches have no reflector, because every ADD then fails after 20 s.

Source: section 2 of the CNI specification, STATUS: a plug-in that knows that it cannot service ADD must exit with an error, which
is code 50 if existing containers still work. A runtime uses that to keep new containers off the server.
Cause: network.checkStatus (plugins/evpn-cni/main.go) asks only Status.CheckReadiness(false), which holds for a rack process whose
links are all on standby. The same status has the reason link_standby.
--control leaves the reflectors running.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed_guests import CNIRuntime, Container, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    runtime = CNIRuntime(fabric, "1.1.0")
    plugin = runtime.describe_plugin(1, 101, ipam={})
    if not is_control:
        fabric.stop_nodes("rr-1", "rr-2")
        require_condition(lambda: "link_standby" in fabric.list_reason_kinds("racks-1"), "the rack's link is on standby")
    add_status, add_output = runtime.add_container([plugin], Container(fabric, 1))
    status, output = runtime.invoke_plugin("STATUS", plugin)
    detail = f"ADD exits with {add_status} {add_output.get('msg', '')}; STATUS exits with {status} {output}"
    fabric.check_true("STATUS succeeds only if ADD does", (status == 0) == (add_status == 0), detail)


run_scenario(check_product)
