#!/usr/bin/env python3
"""B3, H14: the address of a silent unmanaged guest follows 'evpn vm migrate', although no switch knows an IP of the guest.

One guest has only requested its IP by DHCP. The other has its IP on a VLAN, which a thread emulates. With --control each also sends untagged ARP.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, encode_ipv4, encode_udp, pack_hex, pack_ip
from harness.guests import Guest
from harness.system import start_thread

TAGGED_ARP_TYPE = struct.pack("!HH", 7, 0x806)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    dhcp_guest, vlan_guest = Guest(fabric, 20), Guest(fabric, 21, has_ipv4=is_control)
    guests, capture = {"DHCP": dhcp_guest, "VLAN": vlan_guest}, vlan_guest.open_packet_socket()
    capture.setsockopt(263, 8, 1)  # SOL_PACKET, PACKET_AUXDATA: the kernel moves the tag to tp_vlan_tci.

    def answer_tagged_requests():
        reply = encode_arp(2, vlan_guest.mac, vlan_guest.ip, vlan_guest.ip)
        while True:
            frame, control_messages, _, _ = capture.recvmsg(2000, 100)
            has_tag = struct.unpack_from("H", control_messages[0][2], 16)[0] == 7
            if has_tag and frame[12:14] == b"\x08\x06" and frame[21] == 1 and frame[38:42] == pack_ip(vlan_guest.ip):
                vlan_guest.send_frame(encode_frame(frame[22:28].hex(), vlan_guest.mac, 0x8100, TAGGED_ARP_TYPE + reply[:18] + frame[22:32]))

    start_thread(answer_tagged_requests)
    for guest in guests.values():
        guest.attach_to(1)
        if is_control:
            guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, guest.ip, guest.ip)))
    request = (bytes([1, 1, 6]).ljust(28, b"\0") + pack_hex(dhcp_guest.mac)).ljust(236, b"\0") + pack_hex("638253633501033204") + pack_ip(dhcp_guest.ip) + b"\xff"
    dhcp_guest.send_frame(encode_frame(BROADCAST_MAC, dhcp_guest.mac, 0x800, encode_ipv4("0.0.0.0", "255.255.255.255", 17, encode_udp(68, 67, request))))
    vlan_guest.send_frame(encode_frame(BROADCAST_MAC, vlan_guest.mac, 0x8100, TAGGED_ARP_TYPE + encode_arp(1, vlan_guest.mac, vlan_guest.ip, vlan_guest.ip)))
    for guest in guests.values():
        fabric.require_vm_state(1, guest.mac, "durable")
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    for delay in (1, 8):
        time.sleep(delay)
        for name, guest in guests.items():
            fabric.check_equal(f"rack of the {name} guest after a further {delay} s", fabric.get_rack(guest.mac), 2)


run_scenario(check_product)
