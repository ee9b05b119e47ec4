#!/usr/bin/env python3
"""One guest that keeps taking and releasing IPv6 addresses must not keep another tenant's IP from moving to a new MAC.

The limits are 1/64 of the defaults.
"""

import contextlib
import socket
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_hex, pack_ip
from harness.guests import Guest, measure_flow, receive_all

SCALE = 64
SWITCH_LIMIT, REFLECTOR_LIMIT = 65536 // SCALE, 1048576 // SCALE
SOLICITED, OVERRIDE = 0x40, 0x20
ALL_NODES_MAC, ALL_NODES_IP, PREFIX = pack_hex("33:33:00:00:00:01"), pack_ip("ff02::1"), pack_ip("2001:db8::")[:12]
SO_RCVBUFFORCE = 33


def encode_advertisement(destination_mac, source_mac, destination_ip, ip, flags):
    body = bytes([136, 0, 0, 0, flags, 0, 0, 0]) + ip + b"\2\1" + source_mac
    checksum = 0xFFFF - (int.from_bytes(ip + destination_ip + body, "big") + len(body) + 58) % 0xFFFF
    header = struct.pack("!HIHBB", 0x86DD, 6 << 28, len(body), 58, 255) + ip + destination_ip
    return destination_mac + source_mac + header + body[:2] + struct.pack("!H", checksum) + body[4:]


def churn_addresses(fabric, guest, timeout):
    """Announce each IP and confirm it, then announce it again and answer as an anycast owner, which withdraws the binding."""
    port = guest.open_packet_socket()
    port.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    macs = [pack_hex(f"00:00:5e:00:02:{index:02x}") for index in range(256)]
    deadline, ip_count, batch_size = time.monotonic() + timeout, 0, 2048
    while time.monotonic() < deadline and not fabric.get_status("reflector-1")["detail"]["counters"]["refused_routes"]:
        for flags in SOLICITED | OVERRIDE, SOLICITED:
            pending, next_index, phase_deadline = set(), ip_count, time.monotonic() + 1
            while (pending or next_index < ip_count + batch_size) and time.monotonic() < phase_deadline:
                while len(pending) < 512 and next_index < ip_count + batch_size:
                    ip = PREFIX + struct.pack("!I", next_index + 1)
                    port.send(encode_advertisement(ALL_NODES_MAC, macs[next_index % len(macs)], ALL_NODES_IP, ip, OVERRIDE))
                    pending.add(ip)
                    next_index += 1
                port.settimeout(0.05)
                with contextlib.suppress(TimeoutError):
                    probe = port.recv(200)
                    if len(probe) >= 78 and probe[54] == 135:
                        port.send(encode_advertisement(probe[6:12], probe[:6], probe[22:38], probe[62:78], flags))
                        pending.discard(probe[62:78])
        ip_count += batch_size
    return ip_count


def run_test(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["reflector-1"]["limits"] = {"addresses_per_rack": REFLECTOR_LIMIT}
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["limits"] = {"addresses_per_rack": SWITCH_LIMIT}
    fabric.start_nodes()
    churning_guest = Guest(fabric, 1).attach_and_wait(1)
    former_owner, new_owner = Guest(fabric, 2, vni=200).attach_and_wait(1), Guest(fabric, 3, vni=200).attach_and_wait(1)
    client = Guest(fabric, 4, vni=200).attach_and_wait(2)
    time.sleep(1)
    if not is_control:
        start = time.monotonic()
        print(f"the guest of VNI 100 has used {churn_addresses(fabric, churning_guest, 35)} IPs in {time.monotonic() - start:.0f} s")

    moved_ip = former_owner.ip
    former_owner.run_command(f"ip address delete {moved_ip}/24 dev eth0")
    new_owner.run_command(f"ip address add {moved_ip}/24 dev eth0")
    new_owner.open_packet_socket().send(encode_frame(BROADCAST_MAC, new_owner.mac, 0x806, encode_arp(1, new_owner.mac, moved_ip, moved_ip)))
    time.sleep(2)

    port, answers = client.open_packet_socket(), []
    for _ in range(10):
        port.send(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, moved_ip)))
        answers += [frame[22:28].hex(":") for frame in receive_all(port, 1) if frame[12:14] + frame[20:22] == b"\x08\x06\0\2" and frame[28:32] == pack_ip(moved_ip)]
    fabric.check_equal(f"MACs in the {len(answers)} ARP answers for the moved IP of VNI 200", sorted(set(answers)), [new_owner.mac])
    new_owner.ip = moved_ip
    result = measure_flow(client, new_owner, 2)
    fabric.check_true("the new owner gets the traffic", result["lost_count"] == 0, result)


run_scenario(run_test)
