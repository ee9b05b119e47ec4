#!/usr/bin/env python3
"""X9, X11: hosts behind FRR reach a VM that has moved from one FRR switch to a second, and from there to a rack.

--control starts the VM behind the second FRR switch.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, build_underlay, send_gratuitous_arp


def announce_arrival(fabric, guest, rack):
    for _ in range(5):
        send_gratuitous_arp(guest)
        time.sleep(0.3)
    require_condition(lambda: fabric.get_rack(guest.mac) == rack, f"{guest.mac} is learned in rack {rack}")


def check_product(fabric, is_control):
    vteps = [{"address": f"192.0.2.{number}", "rack": 900 + number} for number in (20, 21)]
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": vteps})
    build_underlay(fabric)
    fabric.start_nodes()
    switches = [FRRSwitch(fabric, number) for number in (20, 21)]
    clients = [BridgedHost(switch, switch.number) for switch in switches]
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 2, "reflector-1 has the routes of both VTEPs", 20)
    for switch in switches[1:] if is_control else switches:
        host = BridgedHost(switch, 1)
        announce_arrival(fabric, host, 900 + switch.number)
        host.run_command("ip address flush dev eth0")
    guest = Guest(fabric, 1)
    guest.attach_to(1, migration=True)
    announce_arrival(fabric, guest, 1)
    switches[1].run_command("ip link delete host1")
    receiver = guest.open_udp_socket(7000)
    for switch, client in zip(switches, clients):
        sender = client.open_udp_socket()
        delay = measure_first_delivery(lambda token: sender.sendto(token, (guest.ip, 7000)), receiver, 20)
        entries = [line.strip() for line in switch.run_command("bridge fdb show dev vxlan100").splitlines() if guest.mac in line and "self" in line]
        fabric.check_true(f"a host behind {switch.address} reaches the VM within 20 s", delay is not None, f"delay {delay}; forwarding entries {entries}")


run_scenario(check_product)
