#!/usr/bin/env python3
"""H11; docs/hosts.md, Restarts: a 'vm activate' that fails on a read-only disk changes nothing.

A guest runs in rack 2, and its earlier port in rack 1 is superseded. The file system of rack 1's VM store becomes read-only,
and that port is activated. The exit status must agree with the address's location. --control leaves the file system writable.
"""
import os
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import CLONE_NEWNS, call_libc, run_command


def check_activation(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3, managed=True)
    earlier = Guest(fabric, 20).attach_and_wait(1, managed=True)
    earlier.run_command("ip address flush dev eth0")
    guest = Guest(fabric, 20).attach_and_wait(2, managed=True)
    fabric.require_vm_state(1, guest.mac, "superseded")
    if not is_control:
        run_command(f"mount -o remount,ro {directory}")
    # An idle guest answers the probe that follows the activation only if it has the IP of its attachment.
    guest.run_command("ip address flush dev eth0")
    guest.run_command("ip address add 192.168.0.21/24 dev eth0")
    result = fabric.run_vm_command("activate", 1, guest.mac, must_succeed=False)
    print(f"vm activate: exit status {result.returncode}: {result.stderr.strip()}")
    time.sleep(3)
    has_failed = result.returncode != 0
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 2 if has_failed else 1)
    if has_failed:
        fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, guest.mac) for rack in (1, 2)], ["superseded", "durable"])
        fabric.check_equal("replies of the guest in rack 2", client.count_ping_replies("192.168.0.21"), 10)


def check_product(fabric, is_control):
    directory = fabric.get_path("rack-1.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=1m tmpfs {directory}")
    try:
        check_activation(fabric, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
