#!/usr/bin/env python3
"""H17: a client reaches the new owner of a service IP that the former owner has removed 200 ms after the announcement.

The result depends on a race, which a pause of switch-2 for 70 ms makes likely. --control removes each IP before the announcement.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

FAILOVER_COUNT, PAIR_COUNT, OVERLAP_SECONDS, PAUSE_SECONDS = 40, 5, 0.2, 0.07


def add_service_ip(guest, ip):
    guest.run_command(f"ip address add {ip}/32 dev eth0")
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, ip, ip)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    pairs = [(Guest(fabric, 20 + index).attach_and_wait(1), Guest(fabric, 30 + index).attach_and_wait(2)) for index in range(PAIR_COUNT)]
    owners = {f"192.168.0.{50 + index}": pairs[index % PAIR_COUNT] for index in range(FAILOVER_COUNT)}
    sender, receivers = client.open_udp_socket(), {new_owner: new_owner.open_udp_socket(7000) for _, new_owner in pairs}
    for ip, (former_owner, _) in owners.items():
        add_service_ip(former_owner, ip)
        require_condition(lambda: client.count_ping_replies(ip, 1), f"{ip} answers a ping")
    time.sleep(6)
    for ip, (former_owner, new_owner) in owners.items():
        if is_control:
            former_owner.run_command(f"ip address delete {ip}/32 dev eth0")
        fabric.processes["switch-2"].send_signal(signal.SIGSTOP)
        add_service_ip(new_owner, ip)
        time.sleep(PAUSE_SECONDS)
        fabric.processes["switch-2"].send_signal(signal.SIGCONT)
        time.sleep(OVERLAP_SECONDS - PAUSE_SECONDS)
        if not is_control:
            former_owner.run_command(f"ip address delete {ip}/32 dev eth0")
        time.sleep(0.3)
    time.sleep(6)
    unreachable_ips = []
    for ip, (_, new_owner) in owners.items():
        sender.sendto(ip.encode(), (ip, 7000))
        if not any(ip.encode() in receive_all(receivers[new_owner], timeout) for timeout in (0.01, 0.3)):
            unreachable_ips.append(ip)
            print(f"expected {new_owner.mac}, the client has", client.run_command(f"ip neighbor show {ip}").strip())
    fabric.check_equal("service IPs whose new owner gets no datagram", unreachable_ips, [])


run_scenario(check_product)
