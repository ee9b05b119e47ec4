#!/usr/bin/env python3
"""C22, H20: the steps of docs/incidents.md for a failed disk keep every confirmed change, and the guests' traffic.

The disks of a reflector and of a rack process fail. The script runs the page's commands to repair them, and then to replace them.
After each, a restart of every node without the other reflector's store has every VM and subnet. --control has no failure.
"""
import os
import pathlib
import re
import shutil
import subprocess

from harness.deployment import require_condition, run_scenario
from harness.disk_faults import shut_down_disk
from harness.routed import add_network, attach_guest, list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command

PAGE = pathlib.Path(__file__).resolve().parents[3] / "docs/incidents.md"


def read_commands():
    section = PAGE.read_text().split("## Repair or replace a disk\n")[1].split("\n## ")[0]
    return re.search(r"```sh\n(.*?)```", section, re.DOTALL).group(1)


def run_commands(fabric, name, disk, is_replaced):
    commands = read_commands()
    if is_replaced:
        commands = re.sub(r"(?m)^e2fsck .*$", 'mkfs.ext4 -q -F "$DEVICE"', commands)
    # e2fsck exits with 1 after a repair.
    script = f'evpn() {{ {fabric.binary} "$@"; }}\ne2fsck() {{ command e2fsck "$@" || test $? = 1; }}\n{commands}'
    environment = {**os.environ, "NODE": name, "DEVICE": disk + ".img", "MOUNT_POINT": disk, "EVPN_CERTIFICATE": fabric.get_path("pki", "operator-alice.pem")}
    result = subprocess.run(["bash", "-e", "-c", script], cwd=fabric.directory, env=environment, capture_output=True, text=True)
    fabric.check_true(f"the commands for {name} succeed", result.returncode == 0, result.stderr.strip())


def check_product(fabric, is_control):
    disks = {name: fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", name))) for name in ("rr-1", "racks-1")}
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    server, client = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 2, 101)
    add_network(fabric, "blue", 5001, [102])
    macs = {server.mac}
    for number, is_replaced in (1, False), (2, True):
        macs.add(fabric.attach_vm(1, number))
        for name, disk in () if is_control else disks.items():
            run_command(f"sync --file-system {disk}")
            shut_down_disk(disk)
            require_condition(lambda: "disk_failing" in fabric.list_reason_kinds(name), f"{name} reports disk_failing")
            fabric.attach_vm(2, 20 + number)
            run_commands(fabric, name, disk, is_replaced)
        fabric.check_equal("ping replies", client.count_ping_replies(server.ip), 10)
        macs.add(fabric.attach_vm(1, 10 + number))
        locations = fabric.get_locations("rr-1")
        fabric.stop_nodes(*fabric.list_nodes())
        shutil.rmtree(fabric.get_path("state", "rr-2"))
        fabric.start_nodes(*fabric.list_nodes("reflectors", "switches"))
        require_condition(lambda: fabric.get_status("rr-1").get("serving"), "rr-1 serves", 30)
        fabric.check_equal("addresses of rr-1", fabric.get_locations("rr-1"), locations)
        fabric.check_equal("subnets of rr-1", list_subnet_vnis(fabric, "rr-1"), {"blue": [102]})
        fabric.start_nodes("racks-1", "racks-2")
        fabric.wait_until_settled()
        fabric.check_equal("VMs of racks-1", {vm["mac"] for vm in fabric.call_api("racks-1", "vm/list")}, macs)


run_scenario(check_product)
