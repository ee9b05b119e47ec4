#!/usr/bin/env python3
"""B3, C17, H15: each failover of a further MAC between two racks takes under 1 s, because the MAC is never alive in both.

--control attaches the standby port again before each failover, so that its rack has no entry of the earlier stay.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import require_condition

SHARED_MAC, SHARED_IP, FAILOVER_COUNT = "02:00:00:00:02:01", "192.168.0.200", 22


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    guests = [Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2)]
    delays = []
    for index in range(FAILOVER_COUNT):
        guest = guests[index % 2]
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
        if is_control:
            guest.migrate_to(guest.rack)
        guest.run_command(f"ip link add link eth0 name service address {SHARED_MAC} up type macvlan mode bridge")
        guest.run_command(f"ip address add {SHARED_IP}/24 dev service")
        started_at = time.monotonic()
        guest.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, SHARED_IP, SHARED_IP)))
        require_condition(lambda: fabric.get_rack(SHARED_MAC) == guest.rack, f"{SHARED_MAC} is learned in rack {guest.rack}", 20)
        delays.append(round(time.monotonic() - started_at, 2))
        client.count_ping_replies(SHARED_IP, 10)
        guest.run_command("ip link delete service")
    fabric.check_true("every failover takes under 1 s", max(delays) < 1, f"delays {delays}")
    warning_count = sum(fabric.read_log(f"switch-{number}").count("duplicate address") for number in range(1, 5))
    fabric.check_equal("warnings of a duplicate address", warning_count, 0)


run_scenario(check_product)
