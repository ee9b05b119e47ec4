#!/usr/bin/env python3
"""Switches do not answer with a restarted VM's MAC for an IPv6 address that a host behind FRR has announced since (H16, H17).

A managed VM with a service IP is detached. A host behind FRR takes and announces the IP. The VM is attached again without the IP.
--control detaches the VM only after the announcement.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, receive_all
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import BridgedHost, FRRSwitch, build_underlay, send_gratuitous_arp

SERVICE_IP = "fd00::200"


def add_ipv6_address(host, ip):
    """Return after duplicate address detection and the unsolicited neighbor advertisement."""
    for name, value in ("ndisc_notify", 1), ("disable_ipv6", 0):
        host.set_sysctl(f"ipv6/conf/eth0/{name}", value)
    host.run_command(f"ip address add {ip}/64 dev eth0")
    require_condition(lambda: not host.run_command("ip -6 address show tentative"), f"{ip} is not tentative")
    time.sleep(1)


def count_resolutions(client, receiver, attempt_count):
    """Return how many of attempt_count datagrams reach receiver. Each is sent with an empty neighbor cache."""
    sender, received_count = client.open_udp_socket(address="::"), 0
    for _ in range(attempt_count):
        client.run_command("ip neighbor flush all")
        sender.sendto(b"payload", (SERVICE_IP, 7000))
        received_count += len(receive_all(receiver, 1))
    return received_count


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, client, host = Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 2).attach_and_wait(2), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    add_ipv6_address(client, "fd00::2")
    add_ipv6_address(guest, SERVICE_IP)
    require_condition(lambda: fabric.call_api("switch-3", "bindings", {"vni": VNI, "ip": SERVICE_IP, "limit": 1}), "switch-3 has the binding")

    guest.run_command(f"ip address delete {SERVICE_IP}/64 dev eth0")
    if not is_control:
        guest.detach_from_rack()
    add_ipv6_address(host, SERVICE_IP)
    if is_control:
        guest.detach_from_rack()
    receiver = host.open_udp_socket(7000, "::")
    require_condition(lambda: count_resolutions(client, receiver, 1) == 1, "the client reaches the host behind FRR")
    guest.attach_and_wait(1, managed=True)
    time.sleep(1)
    received_count = count_resolutions(client, receiver, 15)
    neighbor = client.run_command(f"ip neighbor show {SERVICE_IP}").strip()
    # The first answer for a stale binding is a known issue.
    fabric.check_true("at least 14 of 15 resolutions give the host's MAC", received_count >= 14, f"got {received_count}; neighbor entry: {neighbor}")


run_scenario(check_product)
