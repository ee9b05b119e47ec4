#!/usr/bin/env python3
"""S1, R3: a VNI whose removal has succeeded can go to a bridged tenant, which exchanges no packet with the former network.

A subnet is removed while a rack process with a port in it is stopped. Every reflector later loses its disk while the switches and
that process start. The rack returns the subnet, the fabric is settled, and the VNI's next tenant is routed in the former network.

Cause: remove-subnet awaits no rack, and a rack process returned a definition from its store, which no switch had confirmed since
its start. --control keeps the rack process running during the removal.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, count_datagrams, list_subnet_vnis


def is_settled_or_reports_loss(fabric):
    statuses = [fabric.get_status(name) for name in fabric.list_nodes("reflectors", "switches")]
    return all(status.get("settled") or "subnet_lost" in str(status) for status in statuses)


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [3]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, former_guest = attach_guest(fabric, 11, 1, 101), attach_guest(fabric, 12, 3, 102)
    time.sleep(3)
    if not is_control:
        fabric.stop_nodes("racks-3")
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    time.sleep(3)
    if is_control:
        fabric.stop_nodes("racks-3")
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    fabric.start_nodes(*routers, "racks-3")
    if is_control:
        fabric.wait_until_settled()
    else:
        require_condition(lambda: is_settled_or_reports_loss(fabric), "each router is settled, or reports a lost subnet", 30)
    time.sleep(5)
    fabric.detach_vm(3, former_guest.mac, 102)
    fabric.wait_until_settled()
    require_condition(lambda: 101 in list_subnet_vnis(fabric, "rr-1").get("blue", []), "rack 1 has returned subnet 101", 10)
    next_guest = attach_guest(fabric, 13, 2, 102)
    next_guest.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    fabric.check_equal("datagrams from the next tenant to blue, and back", [count_datagrams(next_guest, server), count_datagrams(server, next_guest)], [0, 0])


run_scenario(check_product)
