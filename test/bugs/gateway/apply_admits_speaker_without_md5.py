#!/usr/bin/env python3
"""A speaker without the TCP-MD5 key gets no session after its prefix has been added by config apply -i (S12, S7).

The reflector listens beyond loopback, with TLS. The inventory gains one prefix in both allow and tcp_md5, and is applied.
A speaker in that prefix then connects without a key. --control restarts the reflector before that.
"""
import contextlib
import json
import os
import socket
import struct
import subprocess

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.system import run_command
from harness.testbed import ASN

VM_MAC = "02:00:00:00:00:0a"
NODES = {"rr-1": ("reflector", "192.0.2.1"), "leaf-1": ("switch", "192.0.2.11"), "racks-1": ("rack", "192.0.2.12")}


def run_evpn(fabric, arguments, check=True):
    environment = {**os.environ, "EVPN_CERTIFICATE": "pki/operator-alice.pem"}
    result = subprocess.run([fabric.binary, *arguments.split()], cwd=fabric.directory, env=environment, capture_output=True, text=True, timeout=60)
    if check and result.returncode != 0:
        raise RuntimeError(f"evpn {arguments}: exit status {result.returncode}: {result.stdout}{result.stderr}")
    return result


def write_file(fabric, name, text):
    with open(fabric.get_path(name), "w") as file:
        file.write(text)


def start_node(fabric, name):
    role, address = NODES[name]
    for parent in ("run", "state"):
        os.makedirs(fabric.get_path(f"{parent}/{name}"), exist_ok=True)
    fabric.start_process(name, [fabric.binary, role, "--config", fabric.get_path(f"rendered/{address}/{name}.yaml")])


def read_unsigned_session(source):
    """Return the bytes that a speaker at source receives in 1 s if it uses no TCP-MD5 key."""
    capabilities = pack_hex("010400190046" "4104") + struct.pack("!I", ASN)
    body = struct.pack("!BHH", 4, ASN, 0) + pack_ip(source) + bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
    with contextlib.suppress(OSError), socket.create_connection(("192.0.2.1", 1790), 2, (source, 0)) as connection:
        for message_type, content in ((1, body), (4, b"")):
            connection.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(content), message_type) + content)
        received = b""
        with contextlib.suppress(OSError):
            connection.settimeout(1)
            while data := connection.recv(65536):
                received += data
        return received
    return b""


def check_product(fabric, is_control):
    for address in [address for _, address in NODES.values()] + ["192.0.2.20", "192.0.2.40"]:
        run_command(f"ip address add {address}/32 dev lo")
    write_file(fabric, "speakers.key", "example-key\n")
    inventory = {
        "asn": ASN, "tls_directory": fabric.get_path("pki"), "runtime_directory": fabric.get_path("run"), "state_directory": fabric.get_path("state"),
        "reflectors": [{"name": "rr-1", "router_id": "10.255.0.1", "listen": "192.0.2.1:1790", "site": 0, "speakers": True}],
        "switches": [{"name": "leaf-1", "router_id": "10.0.0.1", "listen": "192.0.2.11:1800", "site": 0}],
        "rack_processes": [{"name": "racks-1", "listen": "192.0.2.12:1900",
                            "racks": [{"id": 1, "switches": ["leaf-1"], "vms": [{"vni": 100, "mac": VM_MAC, "ip": "10.1.0.10"}]}]}],
        "allow": ["192.0.2.16/28"], "tcp_md5": [{"prefix": "192.0.2.16/28", "key_file": fabric.get_path("speakers.key")}], "gateway": {"segments": [100]},
    }
    write_file(fabric, "inventory.yaml", json.dumps(inventory))
    run_evpn(fabric, "deploy render inventory.yaml --output rendered")
    run_evpn(fabric, "cert --dir pki --inventory inventory.yaml --operator alice")
    for name in NODES:
        start_node(fabric, name)
    run_evpn(fabric, "deploy ready -i inventory.yaml --settled --timeout 20s")
    fabric.check_equal("bytes sent to a speaker without the key in the first prefix", len(read_unsigned_session("192.0.2.20")), 0)

    inventory["allow"].append("192.0.2.32/28")
    inventory["tcp_md5"].append({"prefix": "192.0.2.32/28", "key_file": fabric.get_path("speakers.key")})
    write_file(fabric, "inventory.yaml", json.dumps(inventory))
    result = run_evpn(fabric, "config apply -i inventory.yaml", check=False)
    print(f"config apply -i: exit status {result.returncode}\n{result.stdout}{result.stderr}")
    if is_control:
        fabric.stop_node("rr-1")
        start_node(fabric, "rr-1")
        run_evpn(fabric, "deploy ready -i inventory.yaml --settled --timeout 20s")
    received = read_unsigned_session("192.0.2.40")
    has_keepalive = b"\xff" * 16 + b"\x00\x13\x04" in received
    fabric.check_true("a speaker without the key in the new prefix gets no session", not has_keepalive,
                      f"session established: {has_keepalive}, received the route of {VM_MAC}: {pack_hex(VM_MAC) in received}")


run_scenario(check_product)
