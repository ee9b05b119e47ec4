#!/usr/bin/env python3
"""RELEASE=NAME record_stores.py BINARY copies the stores, the backup and the drain files that BINARY writes to the testdata directories.

It needs root. Beside each store it saves what the API of BINARY has listed.
"""
import json
import os
import shutil
import subprocess
import sys
import time

ROOT = os.path.normpath(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../.."))
sys.path.insert(0, os.path.join(ROOT, "test/bugs"))
from harness.fabric import Fabric, format_ip, format_mac
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI

RELEASE = os.environ["RELEASE"]
ROUTED_VNI = 101


def create_fixture_directory(package: str, name: str) -> str:
    path = os.path.join(ROOT, "internal", package, "testdata", name, RELEASE)
    shutil.rmtree(path, ignore_errors=True)
    os.makedirs(path)
    return path


def write_lines(path: str, records: list) -> None:
    with open(path, "w") as file:
        file.writelines(json.dumps(record, separators=(",", ":")) + "\n" for record in records)


def run_evpn(fabric: Fabric, arguments: str) -> str:
    return subprocess.run([fabric.binary, *arguments.split(), "--admin", fabric.directory], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_networks(fabric: Fabric) -> None:
    for arguments in (
        "create blue --vni 50001", "create red --vni 50002", "create deleted --vni 50003", "delete deleted",
        f"add-subnet blue --vni {ROUTED_VNI} --gateway 10.1.0.1/24,fd00:1::1/64 --dhcp --dns 10.0.0.2,fd00::2",
        "add-subnet red --vni 102 --gateway 10.2.0.1/24", "add-subnet red --vni 103 --gateway 10.3.0.1/24", "remove-subnet red --vni 103",
    ):
        run_evpn(fabric, "network " + arguments)


def attach_ports(fabric: Fabric) -> None:
    """Give rack 1 a port with each kind of setting and state."""
    def call_vm(action: str, mac: str, **settings: object) -> None:
        fabric.call_api("rack-1", "vm/" + action, {"rack": 1, "vni": VNI, "mac": mac, **settings})

    fabric.attach_durable_vm(1, 40, managed=True, sequence="7", name="port-40")
    fabric.attach_durable_vm(1, 41)
    Guest(fabric, 5).attach_and_wait(1, macs=["02:00:00:00:02:41", "00:00:5e:00:01:07"])
    fabric.attach_vm(1, mac=format_mac(42), ip=format_ip(42), managed=True, inactive=True, sequence="7")
    routed = Guest(fabric, 6, has_ipv4=False, vni=ROUTED_VNI)
    routed.attach_to(1, managed=True, ips=["10.1.0.43", "fd00:1::43"], prefixes=["10.43.0.0/16", "fd43::/48"], allow_dhcp_server=True, allow_router_advertisements=True)
    fabric.require_vm_state(1, routed.mac, "durable", ROUTED_VNI)
    updated = Guest(fabric, 7).attach_and_wait(1, managed=True, sequence="7")
    call_vm("update", updated.mac, ips=[updated.ip, "10.9.0.44"])
    Guest(fabric, 8, has_ipv6=True).attach_and_wait(1).run_command("ip address add fd00::8/64 dev eth0")
    call_vm("prepare", fabric.attach_durable_vm(1, 45, managed=True, sequence="7"), to_rack=2)
    fabric.attach_durable_vm(1, 46, managed=True, sequence="7")
    Guest(fabric, 1).attach_and_wait(1, egress_bits_per_second=100_000_000)
    moving = InterfaceGuest(fabric, 2, "vm2").attach_and_wait(1, managed=True, sequence="7")
    InterfaceGuest(fabric, 3, "vm3")
    call_vm("device/prepare", moving.mac, interface="vm3")
    InterfaceGuest(fabric, 4, "vm4").attach_and_wait(1).run_command("ip link delete eth0")
    fabric.require_vm_state(1, "02:00:00:00:01:04", "failed")
    call_vm("detach", format_mac(31))


def record_files(fabric: Fabric, _: bool) -> None:
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2)
    fabric.update_configs("reflector", fabric="example")
    fabric.configs["rack-1"].update(data_dir="vms-1")
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": format_mac(n), "ip": format_ip(n), "managed": n != 32} for n in (30, 31, 32)]
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(2, number, **({"managed": True, "sequence": "100"} if number % 2 else {})) for number in range(1, 11)]
    # The loss of both disks leaves a gap.
    time.sleep(3)
    fabric.stop_nodes("reflector-1", "reflector-2")
    for number in (1, 2):
        shutil.rmtree(fabric.get_path(f"data-{number}"))
        fabric.start_node(f"reflector-{number}")
    fabric.wait_until_settled(*fabric.configs)
    create_networks(fabric)
    fabric.restart_node("reflector-1")
    attach_ports(fabric)
    for index in (0, 2, 4):
        fabric.detach_vm(2, macs[index])
    time.sleep(5)

    directory = create_fixture_directory("sys/backup", "releases")
    run_evpn(fabric, f"backup 10.255.0.1 --output {directory}/backup.tar.gz")
    write_lines(f"{directory}/addresses.jsonl", json.loads(run_evpn(fabric, "show mac --json --node 10.255.0.1"))[0]["result"])
    write_lines(f"{directory}/bindings.jsonl", json.loads(run_evpn(fabric, "show ip --json --node 10.255.0.1"))[0]["result"])
    write_lines(f"{directory}/networks.jsonl", fabric.call_api("reflector-1", "networks"))
    fabric.stop_nodes("reflector-1")
    fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": format_mac(46), "to_rack": 2})
    vms = fabric.list_vms(1)
    fabric.stop_nodes("rack-1")
    shutil.copytree(fabric.get_path("data-1"), f"{directory}/store", ignore=shutil.ignore_patterns("LOCK"))
    directory = create_fixture_directory("agent", "releases")
    write_lines(f"{directory}/vms.jsonl", vms)
    shutil.copytree(fabric.get_path("vms-1"), f"{directory}/store")

    directory = create_fixture_directory("daemon", "drains")
    for name, node, request in (("link", "switch-1", {"rack": 1}), ("node", "switch-2", {}), ("temporary", "reflector-2", {"temporary": True})):
        fabric.call_api(node, "drain", {"drained": True, "force": True, **request})
        shutil.copy(fabric.get_path(node + ".yaml.drain"), f"{directory}/{name}.drain")


Fabric.run_scenario(record_files)
