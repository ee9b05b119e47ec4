#!/usr/bin/env python3
"""H17: a standby's announcement takes its declared IP while the primary's switch refreshes the binding after a migration.

The reflector's messages to that switch are delayed, so that it refreshes before it has the standby's binding. --control omits the migration.
"""
import time

from harness.delay import delay_packets
from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs
from harness.guests import Guest
from harness.system import require_condition

SERVICE_IP, FEED_DELAY_SECONDS = "192.168.0.200", 0.25


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.update_configs("switch", address_timeout="1s")
    fabric.start_nodes()
    primary, standby = Guest(fabric, 1), Guest(fabric, 2)
    primary.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    primary.attach_and_wait(3 if is_control else 1, managed=True, ips=[primary.ip, SERVICE_IP])
    standby.attach_and_wait(2, managed=True, ips=[standby.ip, SERVICE_IP])
    client = Guest(fabric, 3).attach_and_wait(3)
    require_condition(lambda: get_bound_macs(fabric, "switch-3").get(SERVICE_IP) == primary.mac, f"{SERVICE_IP} is bound to the primary")
    delay_packets([f"from {fabric.get_ip('reflector-1')} to {fabric.get_ip('switch-3')} ipproto tcp"], FEED_DELAY_SECONDS)
    if not is_control:
        primary.migrate_to(3)
    require_condition(lambda: fabric.get_rack(primary.mac, "switch-3") == 3, "switch-3 has the primary in rack 3")
    standby.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    announce_ips(standby, [SERVICE_IP])
    # Each step of the refreshes needs a wake-up of switch-3.
    client.count_ping_replies(standby.ip, 200, 0.004)
    time.sleep(2)
    fabric.check_equal(f"the MAC of {SERVICE_IP}", get_bound_macs(fabric, "switch-3").get(SERVICE_IP), standby.mac)


run_scenario(check_product)
