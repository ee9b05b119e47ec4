#!/usr/bin/env python3
"""docs/hosts.md (Restarts): on a stalled disk the admin socket keeps answering.

A guest uses a new IP while the disk is frozen. An agent polls /v1/vm/list, and closes each connection after its timeout.
--control does not freeze the disk.
"""
import contextlib
import socket
import subprocess
import time

from harness.disk_faults import freeze_disk, mount_disk
from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest

POLL_COUNT, POLL_TIMEOUT = 600, 0.02


def poll_vms(socket_path):
    with socket.socket(socket.AF_UNIX) as connection, contextlib.suppress(OSError):
        connection.settimeout(POLL_TIMEOUT)
        connection.connect(socket_path)
        connection.sendall(b"POST /v1/vm/list HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}")
        connection.recv(65535)


def check_product(fabric, is_control):
    socket_path = fabric.get_path("rack-1.sock")
    with mount_disk(fabric.get_path("rack-1.data")) as directory:
        fabric.build_configs({1: [1, 2]})
        fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
        fabric.start_nodes()
        guest = Guest(fabric, 1).attach_and_wait(1)
        time.sleep(1.5)
        with contextlib.nullcontext() if is_control else freeze_disk(directory):
            guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, "192.168.0.50", "192.168.0.50")))
            for _ in range(POLL_COUNT):
                poll_vms(socket_path)
            time.sleep(12)
            for path, options in (("/healthz", []), ("/v1/status", ["--data", "{}"])):
                command = ["curl", "--silent", "--fail", "--max-time", "5", "--unix-socket", socket_path, *options, "http://localhost" + path]
                fabric.check_equal(f"exit status of curl for {path}", subprocess.run(command, capture_output=True).returncode, 0)


run_scenario(check_product)
