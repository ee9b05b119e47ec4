#!/usr/bin/env python3
"""H1: a guest reaches its neighbors from its own IP after its further MAC has failed over.

The guests have the default sysctls, so the macvlan also answers ARP for the IP of eth0. The service fails over 1.3 s after
its start. 192.168.0.2 then pings 192.168.0.1. There is no fault. --control omits the failover.
"""
import time

from failover_with_rp_filter_is_lost import SHARED_MAC, start_service
from harness.fabric import run_scenario
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    primary, standby = (Guest(fabric, 1 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    router, neighbor = Guest(fabric, 1).attach_and_wait(3), Guest(fabric, 9).attach_and_wait(1)
    time.sleep(2)
    start_service(primary)
    time.sleep(1.2)
    neighbor.count_ping_replies(primary.ip, 1)
    time.sleep(0.1)
    primary.run_command("ip link delete service")
    if not is_control:
        start_service(standby)
    time.sleep(0.1)
    fabric.check_equal(f"replies of {router.ip} within 1 s", primary.count_ping_replies(router.ip, 1), 1)


run_scenario(check_product)
