#!/usr/bin/env python3
"""H12, H14, H15: the silent macvlan of a guest is learned again after a long outage of its rack process.

The client has the macvlan's MAC in its neighbor table. --control restarts the process before the addresses time out.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until

FURTHER_MAC, FURTHER_IP, CLIENT_IP = "02:00:00:00:02:14", "192.168.1.20", "192.168.1.10"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "8s"
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20)
    client.run_command(f"ip address add {CLIENT_IP}/24 dev eth0")
    guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    guest.run_command(f"ip link add link eth0 name macvlan0 address {FURTHER_MAC} up type macvlan")
    guest.run_command(f"ip address add {FURTHER_IP}/24 dev macvlan0")
    guest.attach_and_wait(1, macs=[FURTHER_MAC])
    guest.count_ping_replies(CLIENT_IP, 2)
    require_condition(lambda: fabric.get_rack(FURTHER_MAC) == 1, f"{FURTHER_MAC} is learned in rack 1")
    time.sleep(7)
    fabric.stop_node("rack-1")
    if not is_control:
        require_condition(lambda: fabric.get_rack(FURTHER_MAC) is None and fabric.get_rack(guest.mac) is None, "the addresses time out", 25)
    time.sleep(1)
    fabric.start_node("rack-1")
    require_condition(lambda: fabric.has_status("rack-1", "serving"), "rack-1 is serving")
    fabric.require_vm_state(1, guest.mac, "durable")
    wait_until(lambda: fabric.get_rack(FURTHER_MAC) == 1, 10)
    time.sleep(1)
    fabric.check_equal("rack of the further MAC", fabric.get_rack(FURTHER_MAC), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(FURTHER_IP), 10)


run_scenario(check_product)
