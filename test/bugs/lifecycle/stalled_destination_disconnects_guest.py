#!/usr/bin/env python3
"""H6, B3: a running guest keeps its network if 'evpn vm migrate' moves it to a rack whose configuration disk is stalled.

The destination's default data_dir is on that disk, and the guest is not one of its vms. --control does not freeze the disk.
"""
import contextlib
import subprocess
import time

from harness.disk_faults import RackMachine, freeze_disk, mount_disk
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("etc")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        RackMachine(fabric, directory, fabric.get_path("run"), [{"vni": VNI, "mac": "02:00:00:00:00:0a", "ip": "192.168.0.10"}]).start_fabric()
        client, guest = Guest(fabric, 2).attach_and_wait(2), InterfaceGuest(fabric, 1, "vm1").attach_and_wait(2, managed=True)
        with contextlib.nullcontext() if is_control else freeze_disk(directory):
            result = subprocess.run(fabric.build_vm_command("migrate", 2, guest.mac, to_rack=1), capture_output=True, text=True, timeout=45)
            print(f"vm migrate: exit status {result.returncode}: {result.stderr.strip()}")
            time.sleep(2)
            fabric.check_equal("replies of the guest, 2 s after the command", client.count_ping_replies(guest.ip), 10)
        time.sleep(1)
        fabric.check_equal("replies of the guest after the stall", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
