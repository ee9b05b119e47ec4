#!/usr/bin/env python3
"""RELEASE=NAME record.py BINARY copies the VM files that BINARY writes to the directory NAME beside this script.

It needs root. The last byte of each MAC and IP is the index of the VM in test/vmfixtures_test.go.
"""
import os
import shutil
import sys

FIXTURE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(FIXTURE_DIRECTORY, "../../bugs"))
from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import CLONE_NEWNS, call_libc, run_command
from harness.testbed import VNI

RELEASE = os.environ["RELEASE"]


def describe_vm(index, **settings):
    return {"vni": VNI, "mac": f"02:00:00:00:00:{index:02x}", "ip": f"192.168.0.{index}", **settings}


def record_files(fabric, _):
    def call_vm(action, index, **settings):
        return fabric.call_api("rack-1", "vm/" + action, {"rack": 1, "vni": VNI, "mac": describe_vm(index)["mac"], **settings})

    directory = fabric.get_path("rack-1.sock.vms")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=128k tmpfs {directory}")
    fabric.build_configs({1: [1], 2: [2]})
    fabric.configs["rack-1"]["racks"][0]["vms"] = [describe_vm(index, managed=index != 2) for index in range(1, 5)]
    fabric.start_nodes()
    fabric.attach_vm(1, **describe_vm(5, managed=True, sequence="7"))
    fabric.attach_vm(1, **describe_vm(6))
    fabric.attach_vm(1, **describe_vm(7, managed=True, inactive=True, sequence="7"))
    guest = Guest(fabric, 8)
    guest.run_command(f"ip link set eth0 address {describe_vm(8)['mac']}")
    guest.attach_to(1, managed=True, sequence="7")
    for index in (9, 10):
        fabric.attach_vm(1, **describe_vm(index, managed=True, sequence="7"))
    for index in (1, 2, 3, 4, 5, 6, 8, 9, 10):
        fabric.require_vm_state(1, describe_vm(index)["mac"], "durable")
    # 0e3c786 stores nothing about a VM of vms or a deletion.
    if RELEASE != "0e3c786":
        call_vm("prepare", 9, to_rack=2)
        call_vm("detach", 3)
        fabric.stop_node("switch-1")
        call_vm("detach", 10)
        filler_path = os.path.join(directory, "filler")
        os.system(f"cat /dev/zero >{filler_path} 2>/dev/null")
        call_vm("detach", 4)
    fabric.stop_node("rack-1")
    for source, target in (("rack-1.sock.vms", "rack1.sock.vms"), ("rack-1.yaml.vms", "rack1.yaml.vms")):
        if os.path.isdir(fabric.get_path(source)):
            shutil.copytree(fabric.get_path(source), os.path.join(FIXTURE_DIRECTORY, RELEASE, target), ignore=shutil.ignore_patterns("filler"))
    run_command(f"umount {directory}")


run_scenario(record_files)
