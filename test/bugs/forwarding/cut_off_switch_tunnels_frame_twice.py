#!/usr/bin/env python3
"""C1: a frame for a paused VM reaches a switch once, also if its ingress is cut off and has missed the VM's last move.

switch-1 has the VM in rack 2. The VM has moved to rack 1, and is paused for a migration to rack 3. --control keeps the sessions of switch-1.
"""
import collections
import contextlib
import fcntl
import os
import socket
import struct
import time

from harness.recovery import IP, MAC, REFLECTORS, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import run_command

TUNSETIFF, IFF_TAP_NO_PI, ETH_P_IP = 0x400454CA, 0x1002, 0x0800
FRAME_COUNT, PAYLOAD_PREFIX = 40, b"frame-number:"


def open_tap(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI))
    run_command(f"ip link set {name} mtu 1390 up")
    return descriptor


def build_frame(number):
    """Return a UDP frame for MAC. Each number is a separate flow."""
    payload = PAYLOAD_PREFIX + bytes([number])
    ip_header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0, socket.inet_aton(SECOND_IP), socket.inet_aton(IP))
    return bytes.fromhex((MAC + SECOND_MAC).replace(":", "") + "0800") + ip_header + struct.pack("!4H", 2000 + number, 9, 8 + len(payload), 0) + payload


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1, 3], 2: [2], 3: [1, 3]}, 2)
    fabric.start_nodes()
    sender, _, _ = [open_tap(name) for name in ("sender", "source", "destination")]
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP, managed=True, interface="sender")
    fabric.attach_durably(2, managed=True)
    fabric.require_rack("switch-1", 2)
    if not is_control:
        fabric.drop_packets("sessions", ["switch-1"], REFLECTORS)
    time.sleep(0.5)
    fabric.migrate_vm(2, 1, interface="source")
    fabric.require_rack("switch-2", 1)
    # A rack prefers a switch that has a reflector.
    fabric.stop_node("switch-3")
    time.sleep(1)
    sequence = int(fabric.get_address(MAC)["sequence"]) + 2
    fabric.attach_vm(3, mac=MAC, ip=IP, managed=True, inactive=True, sequence=str(sequence), interface="destination")
    fabric.call_vm(1, "prepare", MAC, to_rack=3)
    time.sleep(0.2)
    fabric.call_vm(1, "pause", MAC)

    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("lo", ETH_P_IP))
    capture.setblocking(False)
    paths = collections.defaultdict(list)
    for number in range(FRAME_COUNT):
        os.write(sender, build_frame(number))
        time.sleep(0.02)
        with contextlib.suppress(BlockingIOError):
            while datagram := capture.recv(2048):
                if suffix := datagram.partition(PAYLOAD_PREFIX)[2]:
                    paths[suffix[0]].append(f"{socket.inet_ntoa(datagram[12:16])}>{socket.inet_ntoa(datagram[16:20])}")
    print(collections.Counter(" ".join(path) for path in paths.values()))
    if not any(path[0].endswith(">127.0.1.1") for path in paths.values()):
        raise RuntimeError("rack 1 sent no frame to switch-1")
    repeated = [path for path in paths.values() if sum(hop.endswith(">127.0.1.2") for hop in path) > 1]
    fabric.check_true("frames that reach switch-2 twice", not repeated, f"expected 0, got {len(repeated)} of {len(paths)}")


run_scenario(check_scenario)
