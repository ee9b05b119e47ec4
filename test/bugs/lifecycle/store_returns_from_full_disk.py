#!/usr/bin/env python3
"""A VM store that a full disk has put beside the admin socket outlasts restarts, and moves back once there is space.

--control leaves the disk empty.
"""
import json
import os
import shutil
import signal
import subprocess

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, run_command

MACS = ["02:00:00:00:00:01", "02:00:00:00:00:02"]


def check_product(fabric, is_control):
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    directory, socket_path = fabric.get_path("etc"), fabric.get_path("rack-1.sock")
    os.mkdir(directory)
    run_command(f"mount -t tmpfs -o size=1m tmpfs {directory}")
    try:
        fabric.build_configs({1: [1]})
        with open(f"{directory}/rack.yaml", "w") as file:
            json.dump({**fabric.configs.pop("rack-1"), "admin": socket_path}, file)
        for name in fabric.configs:
            fabric.start_node(name)
        subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", *["count=1"] * is_control], capture_output=True)

        def start_rack(phase, expected_macs):
            fabric.start_process("rack-1", [fabric.binary, "rack", "--config", f"{directory}/rack.yaml"])
            fabric.wait_until_settled("rack-1")
            fabric.check_equal(f"VMs {phase}", sorted(vm["mac"] for vm in fabric.list_vms(1)), expected_macs)

        start_rack("at the first start", [])
        for number, mac in enumerate(MACS, 1):
            fabric.run_vm_command("attach", 1, mac, "--ip", f"192.168.0.{number}", "--managed")
        fabric.stop_node("rack-1", signal.SIGKILL)
        start_rack("after a restart on the full disk", MACS)
        fabric.run_vm_command("detach", 1, MACS[0])
        fabric.stop_node("rack-1", signal.SIGKILL)
        os.remove(f"{directory}/filler")
        start_rack("after a restart with space", MACS[1:])
        fabric.stop_node("rack-1", signal.SIGKILL)
        shutil.rmtree(socket_path + ".vms")
        start_rack("after a reboot", MACS[1:])
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
