#!/usr/bin/env python3
"""O27: 'trace' with a VM's second IPv4 address, or with IPv6, names the switches that the real flow uses. --control takes the first addresses."""
import os
import re
import socket
import time

from harness.deployment import require_condition, run_scenario
from harness.system import CLONE_NEWNET, call_libc
from harness.tap_guests import Guest

DATAGRAM_COUNT = 100
SOURCE_PORT = 7001


def count_forwarded(deployment):
    counters = {name: deployment.get_status(name)["detail"]["counters"] for name in deployment.list_nodes("switches")}
    return {name: values["tunneled"] + values["delivered"] for name, values in counters.items()}


def open_socket(guest, ip):
    parent_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    call_libc("setns", guest.descriptor, CLONE_NEWNET)
    udp_socket = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM)
    call_libc("setns", parent_descriptor, CLONE_NEWNET)
    os.close(parent_descriptor)
    udp_socket.bind((ip, SOURCE_PORT))
    return udp_socket


def check_flows(deployment, udp_socket, source_ip, ip):
    def is_learned():
        udp_socket.sendto(b"x", (ip, 8000))
        return all(deployment.run_evpn(f"locate {address} -i inventory.yaml", is_quiet=True)[0] == 0 for address in (source_ip, ip))

    require_condition(is_learned, f"{source_ip} and {ip} are learned")
    time.sleep(3)
    for port in range(8000, 8008):
        output = deployment.run_evpn(f"trace {source_ip} {ip} --source-port {SOURCE_PORT} --destination-port {port} -i inventory.yaml", 0, True)[1]
        counts_before = count_forwarded(deployment)
        for _ in range(DATAGRAM_COUNT):
            udp_socket.sendto(b"x", (ip, port))
            time.sleep(0.001)
        used_switches = [name for name, count in count_forwarded(deployment).items() if count - counts_before[name] > 0.7 * DATAGRAM_COUNT]
        deployment.check_equal(f"switches of the trace from {source_ip} to {ip} port {port}", re.findall(r"^\d +(\S+)", output, re.MULTILINE), used_switches)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    sender, receiver = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    for guest, number in ((sender, 11), (receiver, 22)):
        guest.run_command(f"ip address add 192.168.0.{number}/24 dev eth0")
        guest.run_command(f"ip address add fd00::{number}/64 dev eth0 nodad")
    further_pairs = [("192.168.0.11", receiver.ip), (sender.ip, "192.168.0.22"), ("fd00::11", "fd00::22")]
    for source_ip, ip in [(sender.ip, receiver.ip)] if is_control else further_pairs:
        with open_socket(sender, source_ip) as udp_socket:
            check_flows(deployment, udp_socket, source_ip, ip)


run_scenario(check_product)
