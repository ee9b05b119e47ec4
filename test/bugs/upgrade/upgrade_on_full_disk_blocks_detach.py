#!/usr/bin/env python3
"""A VM of 0.3 can be detached after an upgrade on a full disk. The admin socket is on another file system. --control leaves the disk empty."""
import json
import os
import signal
import subprocess

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.previous_release import use_previous_release
from harness.system import CLONE_NEWNS, call_libc, run_command


def check_product(fabric, is_control):
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    directory = fabric.get_path("etc")
    os.mkdir(directory)
    run_command(f"mount -t tmpfs -o size=1m tmpfs {directory}")
    try:
        fabric.build_configs({1: [1]})
        with open(f"{directory}/rack.yaml", "w") as file:
            json.dump({**fabric.configs.pop("rack-1"), "admin": fabric.get_path("rack-1.sock")}, file)
        for name in fabric.configs:
            fabric.start_node(name)

        def start_rack():
            fabric.start_process("rack-1", [fabric.binary, "rack", "--config", f"{directory}/rack.yaml"])
            fabric.wait_until_settled("rack-1")

        with use_previous_release(fabric):
            start_rack()
        guest = InterfaceGuest(fabric, 1, "vm1")
        guest.attach_to(1, managed=True)
        if not is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler"], capture_output=True)
        fabric.stop_node("rack-1", signal.SIGTERM)
        start_rack()
        fabric.check_equal("error of vm detach", fabric.run_vm_command("detach", 1, guest.mac, must_succeed=False).stderr, "")
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
