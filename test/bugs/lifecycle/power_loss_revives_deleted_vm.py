#!/usr/bin/env python3
"""H13: a managed VM that the example agent has deleted stays deleted after a power loss of its rack's machine.

The admin socket is beside the configuration file, as in docs/configuration.md, on ext4. The power fails 2 s after the
withdrawal, before the next journal commit. --control writes the dirty pages first.
"""
import os
import subprocess
import time

from harness.disk_faults import RackMachine, mount_disk, remount_disk, shut_down_disk
from harness.fabric import run_scenario
from harness.system import require_condition, run_command
from harness.testbed import VNI

AGENT_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../examples/hypervisor-agent.sh")
MAC = "02:00:00:00:00:0a"


def run_agent(fabric, action, *arguments):
    subprocess.run([AGENT_PATH, action, fabric.get_path("rack-1.sock"), "1", str(VNI), MAC, *arguments], check=True, capture_output=True, timeout=20)


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("disk")) as directory:
        fabric.build_configs({1: [1, 2]})
        machine = RackMachine(fabric, directory, directory, [])
        machine.start_fabric()
        run_agent(fabric, "boot", "192.168.0.10")
        fabric.require_vm_state(1, MAC, "durable")
        run_command(f"sync --file-system {directory}")
        run_agent(fabric, "delete")
        require_condition(lambda: fabric.get_rack(MAC) is None, f"{MAC} is withdrawn")
        time.sleep(2)
        if is_control:
            run_command(f"sync --file-system {directory}")
        shut_down_disk(directory)
        fabric.stop_node("rack-1")
        remount_disk(directory)
        machine.start_process()
        time.sleep(4)
        fabric.check_equal("rack of the deleted VM", fabric.get_rack(MAC), None)
        fabric.check_true("its state in rack 1", fabric.get_vm_state(1, MAC) in (None, "superseded"), fabric.get_vm_state(1, MAC))


run_scenario(check_product)
