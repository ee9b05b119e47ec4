#!/usr/bin/env python3
"""O20: a new prefix of allow waits for the restart that a replaced TCP-MD5 key needs. --control puts the new key in another key_file."""
import contextlib
import socket
import struct

from harness.deployment import require_condition, run_scenario

TCP_MD5SIG = 14
REFLECTOR_IP, OLD_KEY = "127.0.10.1", "old-key"
KEEPALIVE = b"\xff" * 16 + b"\x00\x13\x04"


def can_open_session(source):
    """Return whether a speaker at source, which signs with OLD_KEY, gets a KEEPALIVE."""
    capabilities = bytes.fromhex("010400190046" "4104") + struct.pack("!I", 65000)
    body = struct.pack("!BHH", 4, 65000, 0) + socket.inet_aton("192.0.2.20") + bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
    peer = struct.pack("HH4s", socket.AF_INET, 0, socket.inet_aton(REFLECTOR_IP))
    received = b""
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, struct.pack("128sHHI80s", peer, 0, len(OLD_KEY), 0, OLD_KEY.encode()))
        connection.bind((source, 0))
        connection.settimeout(2)
        with contextlib.suppress(OSError):
            connection.connect((REFLECTOR_IP, 1790))
            connection.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(body), 1) + body)
            while KEEPALIVE not in received and (data := connection.recv(65536)):
                received += data
    return KEEPALIVE in received


def check_product(deployment, is_control):
    deployment.write_file("first.key", OLD_KEY)
    key = {"prefix": "127.0.3.0/24", "key_file": deployment.get_path("first.key")}
    deployment.build_inventory({1: [1]}, 1, allow=["127.0.3.20/32"], tcp_md5=[key])
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: can_open_session("127.0.3.20") and not can_open_session("127.0.3.40"), "only the first prefix is admitted")

    key_name = "second.key" if is_control else "first.key"
    deployment.write_file(key_name, "new-key")
    key["key_file"] = deployment.get_path(key_name)
    deployment.inventory["allow"].append("127.0.3.40/32")
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.check_equal("a session from the new prefix with the old key", can_open_session("127.0.3.40"), False)


run_scenario(check_product)
