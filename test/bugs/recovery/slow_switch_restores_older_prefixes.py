#!/usr/bin/env python3
"""R9, P4: 'vm update --prefixes' replaces the list, and an older list does not override the newer one.

One of the rack's two switches is slow: 100 ms of delay from the rack, and on all that it sends. Two updates follow each other at once.
Cause: irb.Router.compareSlot dates a slot by its arrival at the switch, because the rack's slots have no version.
--control waits 1 s between the two updates.
"""
import time

from harness.delay import delay_between_sites
from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest
from harness.system import repeat_at_interval, run_command

PORT, ROUND_COUNT, DATAGRAM_COUNT, DELAY = 9000, 8, 150, 0.1


def check_product(fabric, is_control):
    def update_prefixes(*prefixes):
        fabric.call_api("racks-1", "vm/update", {"rack": 1, "vni": 102, "mac": server.mac, "prefixes": prefixes})

    fabric.build_inventory({1: [1, 2], 2: [3]})
    delay_between_sites([], 2 * DELAY)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    client, server = attach_guest(fabric, 10, 2, 101), attach_guest(fabric, 11, 1, 102)
    server.run_command("ip route add local 172.16.0.0/16 dev lo")
    sender, receiver = client.open_udp_socket(), server.open_udp_socket(PORT)
    slow_host = fabric.get_host("leaf-2")
    run_command(f"ip rule add pref 10 from {fabric.get_host('racks-1')} to {slow_host} iif lo lookup 100")
    run_command(f"ip rule add pref 10 from {slow_host} iif lo lookup 100")
    time.sleep(5)
    require_condition(lambda: client.count_ping_replies(server.ip, 5) == 5, "the server is reachable beside the slow switch")
    lost_counts = []
    for index in range(ROUND_COUNT):
        update_prefixes("172.16.255.0/24")
        time.sleep(1 if is_control else 0.02)
        update_prefixes("172.16.255.0/24", f"172.16.{index}.0/24")
        repeat_at_interval(DATAGRAM_COUNT, 0.004, lambda number: sender.sendto(b"%d" % number, (f"172.16.{index}.1", PORT)))
        numbers = {int(payload) for payload in receive_all(receiver, 0.5)}
        if not numbers:
            raise RuntimeError(f"no datagram has reached 172.16.{index}.0/24")
        lost_counts.append(DATAGRAM_COUNT - min(numbers) - len(numbers))
    fabric.check_equal("datagrams lost after the first delivery to the added prefix, per round", lost_counts, [0] * ROUND_COUNT)


run_scenario(check_product)
