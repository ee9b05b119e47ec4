#!/usr/bin/env python3
"""With neigh_suppress on, a client behind FRR reaches a host behind FRR that has taken and announced a VM's service IP (H17).

--control leaves neigh_suppress off, as in the example of docs/third-party-switches.md.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, receive_all
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, build_underlay, send_gratuitous_arp

SERVICE_IP = "192.168.0.200"


def add_service_ip(host):
    host.ip = SERVICE_IP
    host.run_command(f"ip address add {SERVICE_IP}/32 dev eth0")
    for _ in range(3):
        send_gratuitous_arp(host)
        time.sleep(1)


def count_resolutions(client, receiver, attempt_count):
    """Return how many of attempt_count datagrams reach receiver. Each is sent with an empty neighbor cache."""
    sender, received_count = client.open_udp_socket(), 0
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
    if not is_control:
        frr.run_command("bridge link set dev vxlan100 neigh_suppress on")
    guest, fabric_client = Guest(fabric, 1).attach_and_wait(1), Guest(fabric, 2).attach_and_wait(2)
    host, frr_client = BridgedHost(frr, 3), BridgedHost(frr, 4)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    add_service_ip(guest)
    require_condition(lambda: guest.mac in frr.run_command(f"ip neighbor show {SERVICE_IP}"), "FRR has the neighbor entry")
    guest.run_command(f"ip address delete {SERVICE_IP}/32 dev eth0")
    add_service_ip(host)
    receiver = host.open_udp_socket(7000)
    for name, client in ("behind FRR", frr_client), ("in rack 2", fabric_client):
        received_count = count_resolutions(client, receiver, 6)
        neighbor = frr.run_command(f"ip neighbor show {SERVICE_IP}").strip()
        # The first answer for a stale binding is a known issue.
        fabric.check_true(f"at least 5 of 6 resolutions {name} give the host's MAC", received_count >= 5, f"got {received_count}; FRR's entry: {neighbor}")


run_scenario(check_product)
