#!/usr/bin/env python3
"""H1: the host's stack gets none of an --interface guest's frames, also during 'evpn vm migrate'."""
import socket
import threading
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest, receive_all
from harness.system import run_command

PORT, MAX_DATAGRAM_COUNT = 9000, 10000


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    # The scenario's private namespace is the host. 0 is the kernel's default.
    run_command("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
    guest = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    host_service = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    host_service.bind(("0.0.0.0", PORT))
    sender, is_finished = guest.open_udp_socket(address=guest.ip), threading.Event()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)

    def send_datagrams():
        for _ in range(MAX_DATAGRAM_COUNT):
            if is_finished.wait(0.001):
                return
            sender.sendto(b"guest payload", ("255.255.255.255", PORT))

    thread = threading.Thread(target=send_datagrams, daemon=True)
    thread.start()
    time.sleep(1)
    fabric.check_equal("datagrams that the host gets before the migration", len(receive_all(host_service, 0.1)), 0)
    if not is_control:
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    time.sleep(1)
    is_finished.set()
    thread.join()
    fabric.check_equal("datagrams that the host gets during the migration", len(receive_all(host_service, 0.1)), 0)


run_scenario(check_product)
