#!/usr/bin/env python3
"""H14, B3: a silent unmanaged guest that answers ARP on a VLAN keeps its address after 'hypervisor-agent.sh migrate'.

A thread emulates the VLAN device. --control uses 'evpn vm migrate'.
"""
import os
import struct
import subprocess
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_ip
from harness.guests import Guest
from harness.system import start_thread

AGENT_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../examples/hypervisor-agent.sh")
VLAN_ID = 7
TAGGED_ARP_TYPE = struct.pack("!HH", VLAN_ID, 0x806)


def start_vlan_device(guest):
    capture = guest.open_packet_socket()
    capture.setsockopt(263, 8, 1)  # SOL_PACKET, PACKET_AUXDATA: the kernel moves the tag to tp_vlan_tci.

    def answer_tagged_requests():
        reply = encode_arp(2, guest.mac, guest.ip, guest.ip)
        while True:
            frame, control_messages, _, _ = capture.recvmsg(2000, 100)
            has_tag = struct.unpack_from("H", control_messages[0][2], 16)[0] == VLAN_ID
            if has_tag and frame[12:14] == b"\x08\x06" and frame[21] == 1 and frame[38:42] == pack_ip(guest.ip):
                guest.send_frame(encode_frame(frame[22:28].hex(), guest.mac, 0x8100, TAGGED_ARP_TYPE + reply[:18] + frame[22:32]))

    start_thread(answer_tagged_requests)
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x8100, TAGGED_ARP_TYPE + encode_arp(1, guest.mac, guest.ip, guest.ip)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    guest = Guest(fabric, 20, has_ipv4=False)
    guest.attach_to(1)
    start_vlan_device(guest)
    fabric.require_vm_state(1, guest.mac, "durable")
    time.sleep(1)
    if is_control:
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    else:
        command = [AGENT_PATH, "migrate", fabric.get_path("rack-1.sock"), "1", "100", guest.mac, fabric.get_path("rack-2.sock"), "2"]
        subprocess.run(command, check=True, capture_output=True, timeout=20)
    for delay in (1, 10):
        time.sleep(delay)
        fabric.check_equal(f"rack of the guest after a further {delay} s", fabric.get_rack(guest.mac), 2)


run_scenario(check_product)
