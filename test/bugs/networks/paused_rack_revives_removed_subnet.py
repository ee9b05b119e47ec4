#!/usr/bin/env python3
"""S1, R3: a VNI whose removal has succeeded can go to a bridged tenant, which exchanges no packet with the former network.

A subnet is removed, and another network deleted, while a rack process with ports in both is paused. Every reflector later loses its
disk while the switches restart, and that process resumes. It returns both, and the VNI's next tenant is routed in the former network.

Cause: a removal awaits no rack, and the switches that had it stored nothing. --control pauses the process after the removals.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, count_datagrams, list_subnet_vnis


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [3]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [103])
    server, former_guest = attach_guest(fabric, 11, 1, 101), attach_guest(fabric, 12, 3, 102)
    attach_guest(fabric, 14, 3, 103)
    time.sleep(3)
    if not is_control:
        fabric.processes["racks-3"].send_signal(signal.SIGSTOP)
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    fabric.run_evpn("network delete red -i inventory.yaml", 0)
    time.sleep(3)
    fabric.processes["racks-3"].send_signal(signal.SIGSTOP)
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    fabric.processes["racks-3"].send_signal(signal.SIGCONT)
    fabric.start_nodes(*routers)
    fabric.wait_until_settled()
    require_condition(lambda: 101 in list_subnet_vnis(fabric, "rr-1").get("blue", []), "rack 1 has returned subnet 101", 10)
    time.sleep(5)
    fabric.detach_vm(3, former_guest.mac, 102)
    next_guest = attach_guest(fabric, 13, 2, 102)
    next_guest.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    fabric.check_equal("datagrams from the next tenant to blue, and back", [count_datagrams(next_guest, server), count_datagrams(server, next_guest)], [0, 0])
    fabric.check_equal("subnets on rr-1", list_subnet_vnis(fabric, "rr-1"), {"blue": [101]})


run_scenario(check_product)
