#!/usr/bin/env python3
"""H16, H17: one request for a learned IP gets only its current owner's answer, and reaches no other rack unless the IP has moved silently.

Each placement of the new owner and the client is tried with IPv4 and IPv6. --control leaves each IP with its first owner.
"""
import itertools
import time

from harness.fabric import run_scenario
from harness.frames import pack_ip
from harness.guests import Guest, receive_all
from harness.system import require_condition


def resolve_ip(client, ip):
    """Return the neighbor entry of ip before the kernel would repeat its request."""
    client.run_command("ip neighbor flush all")
    with client.open_udp_socket(0, "::" if ":" in ip else "0.0.0.0") as sender:
        sender.sendto(b"payload", (ip, 9))
    time.sleep(0.7)
    return client.run_command(f"ip neighbor show {ip}")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6], 4: [5, 6]})
    fabric.start_nodes()
    guests = {number: Guest(fabric, number, has_ipv6=True).attach_and_wait(number // 10) for number in (10, 11, 12, 20, 21, 30, 40)}
    for number, guest in guests.items():
        guest.run_command(f"ip address add fd00::{number}/64 dev eth0 nodad")
    former_owner, observer = guests[10], guests[40].open_packet_socket()
    time.sleep(2)
    for index, (prefix, (new_number, client_number)) in enumerate(itertools.product(("192.168.0.", "fd00::"), ((20, 30), (11, 30), (20, 12), (20, 21)))):
        ip, client = f"{prefix}{200 + index}", guests[client_number]
        options = "dev eth0 nodad preferred_lft 0" if ":" in ip else "dev eth0"
        former_owner.run_command(f"ip address add {ip} {options}")
        require_condition(lambda: guests[30].count_ping_replies(ip, 1), f"{ip} answers a ping")
        time.sleep(0.3)
        receive_all(observer, 0.01)
        fabric.check_true(f"{ip} before the move", former_owner.mac in (entry := resolve_ip(client, ip)), entry.strip())
        fabric.check_equal(f"requests for {ip} in another rack", sum(pack_ip(ip) in frame for frame in receive_all(observer, 0.01)), 0)
        if is_control:
            continue
        former_owner.run_command(f"ip address delete {ip} dev eth0")
        guests[new_number].run_command(f"ip address add {ip} {options}")
        capture = client.open_packet_socket()
        fabric.check_true(f"{ip} at guest {new_number}, from guest {client_number}", guests[new_number].mac in (entry := resolve_ip(client, ip)), entry.strip())
        stale_count = sum(frame[6:12].hex(":") == former_owner.mac and pack_ip(ip) in frame for frame in receive_all(capture, 0.01))
        fabric.check_equal(f"answers for {ip} with the former owner", stale_count, 0)


run_scenario(check_product)
