#!/usr/bin/env python3
"""A switch with `import: on_demand` and without a reflector routes to a VM of its own rack, whose record it always holds.

--control keeps `import: local`.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, reflector_count=1, lookup_threshold=1, **({} if is_control else {"import": "on_demand"}))
    fabric.start_fabric()
    for number in range(1, 5):
        fabric.attach_vm(2, number, vni=102)
    add_network(fabric, "blue", 5001, [101, 102])
    client, server = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 1, 102)
    # The next process gets the records of its rack from the reflector, and has seen no frame of the guests.
    fabric.stop_nodes("leaf-1")
    fabric.start_nodes("leaf-1")
    fabric.wait_until_settled()
    fabric.stop_nodes("rr-1")
    require_condition(lambda: not fabric.get_status("leaf-1")["detail"]["serving"], "leaf-1 has lost its reflector")
    fabric.check_equal("replies to 10 routed pings within rack 1", client.count_ping_replies(server.ip), 10)


run_scenario(check_product)
