#!/usr/bin/env python3
"""R7: the gateway must find a silent host while guests of other networks scan unused IPs through the same switch.

The control has the same packet rate from 4 networks.
"""

import itertools
import socket
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp
from harness.guests import Guest, receive_all
from harness.limits import attach_routed_guest, get_parameter
from harness.system import BackgroundCall, repeat_at_interval

GATEWAY_MAC, PACKET_RATE, SCAN_DURATION, HOST_COUNT = "be:00:00:00:00:01", get_parameter("PACKET_RATE", 6000), 11, 20


def add_network(fabric, number, gateways):
    fabric.call_api("reflector-1", "networks/create", {"name": f"network-{number}", "vni": 50000 + number})
    for vni, gateway in gateways.items():
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": f"network-{number}", "vni": vni, "gateways": [gateway]})


def scan_subnets(scanners):
    targets = itertools.count(256)

    def send_batch(_):
        for scanner in scanners:
            target = socket.inet_ntoa((0x0A000000 + next(targets)).to_bytes(4, "big"))
            scanner.send_frame(encode_frame(GATEWAY_MAC, scanner.mac, 0x800, encode_ipv4(scanner.ip, target, 17, encode_udp(1, 9, b""))))

    repeat_at_interval(SCAN_DURATION * PACKET_RATE // len(scanners), len(scanners) / PACKET_RATE, send_batch)


def run_test(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    scanners = []
    for number in range(1, 1 + (4 if is_control else get_parameter("NETWORK_COUNT", 20))):
        add_network(fabric, number, {1000 + number: "10.0.0.1/8"})
        scanner = Guest(fabric, 100 + number, has_ipv4=False, vni=1000 + number)
        scanner.ip = "10.0.0.2"
        scanners.append(scanner.attach_and_wait(1, managed=True))
    add_network(fabric, 0, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client, server = attach_routed_guest(fabric, 11, 1, 101), attach_routed_guest(fabric, 12, 2, 102)
    silent_ips = [f"10.0.2.{100 + index}" for index in range(HOST_COUNT)]
    for ip in silent_ips:
        server.run_command(f"ip address add {ip}/24 dev eth0")
    fabric.check_equal("ping replies before the scan", client.count_ping_replies(server.ip, 3), 3)
    sender, receiver = client.open_udp_socket(), server.open_udp_socket(9000)
    scan = BackgroundCall(lambda: scan_subnets(scanners))
    time.sleep(4)
    # Each host gets a datagram every second for 3 s, as from the retries of a TCP connection.
    repeat_at_interval(3 * HOST_COUNT, 1 / HOST_COUNT, lambda index: sender.sendto(silent_ips[index % HOST_COUNT].encode(), (silent_ips[index % HOST_COUNT], 9000)))
    payloads = receive_all(receiver, 3.5)
    scan.get_result()
    fabric.check_equal("silent hosts that were reached", len(set(payloads)), HOST_COUNT)
    fabric.check_equal("datagrams that arrived", len(payloads), 3 * HOST_COUNT)


run_scenario(run_test)
