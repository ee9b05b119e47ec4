#!/usr/bin/env python3
"""H17: a guest's only IPv4 address is withdrawn after address_timeout without answers, also while its MAC is alive."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

ADDRESS_TIMEOUT = 4


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    guests = {"without IPv6": Guest(fabric, 20), "with IPv6": Guest(fabric, 21, has_ipv6=True)}
    for guest in guests.values():
        guest.attach_to(1)
    time.sleep(1.5)
    for guest in guests.values():
        guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, guest.ip, guest.ip)))
        require_condition(lambda: (fabric.get_address(guest.mac) or {}).get("ip") == guest.ip, f"{guest.ip} is learned")
    time.sleep(2)
    for guest in guests.values():
        # The trigger: the MAC outlives the IP.
        guest.run_command("ip link set eth0 down" if is_control else "ip -4 address flush dev eth0")
    for _ in range(5 * ADDRESS_TIMEOUT):
        for guest in () if is_control else guests.values():
            guest.send_frame(encode_frame(client.mac, guest.mac, 0x88B5, b"payload"))
        time.sleep(1)
    for name, guest in guests.items():
        capture, reply = client.open_packet_socket(), encode_arp(2, guest.mac, guest.ip, client.ip, client.mac)
        client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, guest.ip)))
        fabric.check_equal(f"guest {name}: ARP replies for its IP after 5 timeouts", sum(reply in frame for frame in receive_all(capture, 0.5)), 0)


run_scenario(check_product)
