#!/usr/bin/env python3
"""Promise 5: a VM that is detached and attached again while its switch is cut off is still routed.

Its switch and rack have the inputs of recovery/reused_mac_is_routed_in_former_network. --control leaves out the partition.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, client = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 1, 102)
    require_condition(lambda: client.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    if not is_control:
        fabric.partition_nodes(["leaf-1"], ["rr-1", "rr-2"])
        require_condition(lambda: not fabric.get_status("leaf-1")["detail"]["serving"], "leaf-1 has lost its reflectors")
    fabric.detach_vm(1, client.mac, 102)
    client = attach_guest(fabric, 11, 1, 102, should_wait=False)
    fabric.check_equal("replies to 20 pings of the restarted VM", client.count_ping_replies(server.ip, 20), 20)


run_scenario(check_product)
