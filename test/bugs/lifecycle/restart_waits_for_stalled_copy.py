#!/usr/bin/env python3
"""H12: a restart of a rack process is refused, or interrupts its guests for a moment, if only the disk of data_dir is stalled.

No VM of vms has changed since the start. --control does not freeze the disk.
"""
import contextlib
import time

from harness.disk_faults import RackMachine, freeze_disk, mount_disk
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI

VMS = [{"vni": VNI, "mac": f"02:00:00:00:00:{number:02x}", "ip": f"192.168.0.{number}", "managed": True} for number in range(10, 30)]


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("etc")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        RackMachine(fabric, directory, fabric.get_path("run"), VMS).start_fabric()
        client, guest = Guest(fabric, 2).attach_and_wait(2), InterfaceGuest(fabric, 1, "vm1").attach_and_wait(1, managed=True)
        time.sleep(2)
        with contextlib.nullcontext() if is_control else freeze_disk(directory):
            with contextlib.suppress(RuntimeError):
                fabric.call_api("rack-1", "restart")
            time.sleep(6)
            fabric.check_equal("replies of the guest, 6 s after /v1/restart", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
