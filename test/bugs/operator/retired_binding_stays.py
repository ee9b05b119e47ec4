#!/usr/bin/env python3
"""O6, H16, C32: neither 'evpn show ip' nor an ARP reply has a binding of a retired rack."""
import subprocess
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_ip
from harness.guests import Guest, receive_all
from harness.system import require_condition

SECOND_IP = "192.168.0.77"


def check_product(fabric, is_control):
    def run_evpn(*arguments):
        sockets = [word for name in fabric.processes for word in ("--admin", fabric.get_path(name + ".sock"))]
        time.sleep(0.2)
        return subprocess.run([fabric.binary, *arguments, *sockets], capture_output=True, text=True, timeout=20)

    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20).attach_and_wait(1, managed=True)
    guest.run_command(f"ip address add {SECOND_IP}/24 dev eth0")
    if not is_control:
        guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, SECOND_IP, SECOND_IP)))
        require_condition(lambda: SECOND_IP in run_evpn("show", "ip", "--vni", "100").stdout, "the binding is listed")
    fabric.stop_node("rack-1")
    require_condition(lambda: run_evpn("retire", "--rack", "1").returncode == 0, "rack 1 is retired")
    time.sleep(10)
    output = run_evpn("show", "ip", "--vni", "100").stdout
    fabric.check_true("'show ip' omits the binding", SECOND_IP not in output, output)
    receiver = client.open_packet_socket()
    client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, SECOND_IP)))
    fabric.check_equal("ARP replies", sum(frame[12:14] == b"\x08\x06" and frame[28:32] == pack_ip(SECOND_IP) for frame in receive_all(receiver, 1)), 0)


run_scenario(check_product)
