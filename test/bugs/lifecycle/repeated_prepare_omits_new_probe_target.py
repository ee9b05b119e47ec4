#!/usr/bin/env python3
"""H14: a silent guest keeps its address after a live migration, if it got its VLAN IP between two calls of 'vm prepare'.

A thread emulates the VLAN device. --control omits the first 'vm prepare'.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_ip
from harness.guests import Guest
from harness.system import start_thread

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


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    source, destination = Guest(fabric, 20, has_ipv4=False), Guest(fabric, 20, has_ipv4=False)
    source.attach_to(1)
    prepare_arguments = ("prepare", 1, source.mac, "--to-netns", destination.get_namespace_path())
    if not is_control:
        fabric.run_vm_command(*prepare_arguments, to_rack=2)
    start_vlan_device(source)
    source.send_frame(encode_frame(BROADCAST_MAC, source.mac, 0x8100, TAGGED_ARP_TYPE + encode_arp(1, source.mac, source.ip, source.ip)))
    fabric.require_vm_state(1, source.mac, "durable")
    time.sleep(7)
    fabric.check_equal("rack of the silent guest before the migration", fabric.get_rack(source.mac), 1)
    fabric.run_vm_command(*prepare_arguments, to_rack=2)
    source.detach_from_rack(migration=True)
    start_vlan_device(destination)
    destination.send_rarp()
    for delay in (1, 10):
        time.sleep(delay)
        fabric.check_equal(f"rack of the guest after a further {delay} s", fabric.get_rack(source.mac), 2)


run_scenario(check_product)
