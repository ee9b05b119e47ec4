#!/usr/bin/env python3
"""B5, R8: a switch imports every subnet of its racks' networks, so it routes between them without a reflector.

The last VM of a network at a switch is deleted. After segment_hold_down another starts in the same subnet, and later the reflectors stop.
Cause: the tombstone keeps only that subnet imported, and tenants.Set.Join joins the network's other subnets only with a new import.
--control starts the second VM before the end of segment_hold_down.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest

# SEGMENT_HOLD_DOWN is the default, in seconds.
SEGMENT_HOLD_DOWN, PING_COUNT = 30, 10


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, deleted = attach_guest(fabric, 10, 2, 101), attach_guest(fabric, 11, 1, 102)
    require_condition(lambda: deleted.count_ping_replies(server.ip, 3) == 3, "the first VM reaches the server")
    fabric.detach_vm(1, deleted.mac, 102)
    time.sleep(1 if is_control else 2 * SEGMENT_HOLD_DOWN + 5)
    client = attach_guest(fabric, 12, 1, 102)
    time.sleep(5)
    fabric.check_equal("VNIs with addresses at leaf-1", sorted({vni for vni, _ in fabric.get_locations("leaf-1")}), [101, 102])
    fabric.stop_nodes("rr-1", "rr-2")
    time.sleep(2)
    fabric.check_equal(f"replies of {PING_COUNT} from the other subnet without reflectors", client.count_ping_replies(server.ip, PING_COUNT), PING_COUNT)


run_scenario(check_product)
