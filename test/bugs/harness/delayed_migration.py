"""Migrations between two racks whose tunnels have the delay of two sites."""
import os
import queue
import socket
import subprocess
import threading
import time

from harness.frames import encode_frame
from harness.guests import Guest, receive_all
from harness.system import run_command
from harness.testbed import VNI

TUNNEL_DELAY, MIGRATION_COUNT = 0.04, 3
SITES = {bytes([127, 0, 1, number]): (number - 1) // 2 for number in range(1, 5)}
SO_RCVBUFFORCE = 33


def delay_tunnels():
    """Delay each UDP datagram between the switches of racks 1 and 2 by TUNNEL_DELAY. The delayed copy has no checksum."""
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="""table ip delay {
        chain input {
            type filter hook input priority 0;
            ip saddr 127.0.1.1-127.0.1.2 ip daddr 127.0.1.3-127.0.1.4 udp checksum != 0 drop
            ip saddr 127.0.1.3-127.0.1.4 ip daddr 127.0.1.1-127.0.1.2 udp checksum != 0 drop
        }
    }""")
    run_command("ip link set lo gso_max_segs 1")  # A captured packet then holds one datagram.
    capture, packets = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)), queue.SimpleQueue()
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    output = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)

    def capture_packets():
        while True:
            packet = capture.recv(65535)
            if packet[9] == socket.IPPROTO_UDP and packet[26:28] != bytes(2) and {SITES.get(packet[12:16]), SITES.get(packet[16:20])} == {0, 1}:
                packets.put((time.monotonic() + TUNNEL_DELAY, packet[:26] + bytes(2) + packet[28:]))

    def send_packets():
        while True:
            due, packet = packets.get()
            time.sleep(max(0, due - time.monotonic()))
            output.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    for target in capture_packets, send_packets:
        threading.Thread(target=target, daemon=True).start()


def check_early_stop(fabric, is_control, stop_source):
    """Count the frames that a VM loses if stop_source(guest) follows "vm prepare" directly, or with is_control after 0.5 s."""
    delay_tunnels()
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    sender = Guest(fabric, 10).attach_and_wait(2)
    output = sender.open_packet_socket()

    def send_frames(mac, sent, is_done):
        while not is_done.wait(0.004) and len(sent) < 2000:
            sent.append(encode_frame(mac, sender.mac, 0x88B6, len(sent).to_bytes(4, "big")))
            output.send(sent[-1])

    for number in range(30, 30 + MIGRATION_COUNT):
        source, destination = Guest(fabric, number).attach_and_wait(1, managed=True), Guest(fabric, number)
        fabric.wait_until_durable(1, source.mac)
        # The source's device sends no further frame. This needs the kernel's RTNL lock, for which a pause of at most 5 s cannot wait.
        source.run_command("ip address flush dev eth0")
        receivers, sent, is_done = [source.open_packet_socket(), destination.open_packet_socket()], [], threading.Event()
        for receiver in receivers:
            receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
        time.sleep(0.5)
        thread = threading.Thread(target=send_frames, args=(source.mac, sent, is_done), daemon=True)
        thread.start()
        time.sleep(1)
        fabric.run_cli("vm", "prepare", "--admin", fabric.get_path("rack-1.sock"), "--rack", 1, "--vni", VNI, "--mac", source.mac, "--to-rack", 2,
                       "--to-admin", fabric.get_path("rack-2.sock"), "--to-netns", f"/proc/{os.getpid()}/fd/{destination.descriptor}").check_returncode()
        time.sleep(0.5 if is_control else 0)
        stop_source(source)
        time.sleep(0.2)
        fabric.call_vm(2, "activate", source.mac)
        time.sleep(0.3)
        is_done.set()
        thread.join()
        received = {frame for receiver in receivers for frame in receive_all(receiver, 0.4)}
        fabric.check_equal(f"lost frames of {len(sent)}", len(set(sent) - received), 0)
