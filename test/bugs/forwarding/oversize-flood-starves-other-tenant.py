#!/usr/bin/env python3
"""One guest's oversize frames must not use up the ICMP errors that another tenant's path MTU discovery needs."""

import contextlib
import socket
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp
from harness.guests import Guest, receive_all
from harness.system import BackgroundCall

PACKET_COUNT = 40
TRANSFER_COUNT, TRANSFER_SIZE, TRANSFER_TIMEOUT = 3, 10_000, 2


def measure_transfer(client, server, listener):
    """Return the number of bytes that server receives within TRANSFER_TIMEOUT."""
    with client.enter_namespace():
        connection = socket.create_connection((server.ip, 5000), timeout=10)
    received_size, deadline = 0, time.monotonic() + TRANSFER_TIMEOUT
    with connection, listener.accept()[0] as accepted, contextlib.suppress(TimeoutError):
        connection.sendall(bytes(TRANSFER_SIZE))
        while received_size < TRANSFER_SIZE:
            accepted.settimeout(max(0.001, deadline - time.monotonic()))
            received_size += len(accepted.recv(65536))
    return received_size


def run_test(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    flooder = Guest(fabric, 1).attach_and_wait(1)
    client, server = Guest(fabric, 2, vni=200).attach_and_wait(1), Guest(fabric, 3, vni=200).attach_and_wait(2)
    for guest in flooder, client, server:
        guest.run_command("ip link set eth0 mtu 1500")

    def send_oversize_frames():
        sender, packet = flooder.open_packet_socket(), encode_ipv4(flooder.ip, "192.168.0.99", 17, encode_udp(1, 1, bytes(1472)))
        # Every port may send from the virtual MACs of VRRP. Each one sends about 75 frames per second, below the limit of a sender.
        frames = [encode_frame("02:00:00:00:01:63", f"00:00:5e:00:{1 + index // 256:02x}:{index % 256:02x}", 0x800, packet) for index in range(512)]
        deadline = time.monotonic() + TRANSFER_COUNT * TRANSFER_TIMEOUT + 9
        while time.monotonic() < deadline and not is_control:
            for start in range(0, len(frames), 64):
                for frame in frames[start:start + 64]:
                    with contextlib.suppress(OSError):
                        sender.send(frame)
                time.sleep(0.0015)

    flood = BackgroundCall(send_oversize_frames)
    time.sleep(2)
    port = client.open_packet_socket()
    frame = encode_frame(server.mac, client.mac, 0x800, encode_ipv4(client.ip, server.ip, 17, encode_udp(1, 1, bytes(1472))))
    error_count = 0
    for _ in range(PACKET_COUNT):
        port.send(frame)
        error_count += sum(reply[12:14] == b"\x08\0" and reply[23] == 1 and reply[34:36] == b"\3\4" for reply in receive_all(port, 0.1))
    fabric.check_true("oversize packets of VNI 200, at 10 per second, get an ICMP error", error_count >= 0.9 * PACKET_COUNT, f"{error_count} of {PACKET_COUNT}")
    with server.enter_namespace():
        listener = socket.create_server(("0.0.0.0", 5000))
    for number in range(1, TRANSFER_COUNT + 1):
        client.run_command("ip route flush cache")
        fabric.check_equal(f"bytes of TCP transfer {number} of VNI 200 after {TRANSFER_TIMEOUT} s", measure_transfer(client, server, listener), TRANSFER_SIZE)
    flood.process.terminate()


run_scenario(run_test)
