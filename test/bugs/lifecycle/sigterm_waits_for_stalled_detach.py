#!/usr/bin/env python3
"""H12: a rack process exits at SIGTERM after a detach on a stalled block device.

Writes to the page cache of data_dir succeed. The detached VM has no device. --control omits the detach.
"""
import time

from harness.disk_faults import freeze_disk, mount_disk, mount_nested_disk
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest

MAC = "02:00:00:00:00:0a"


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("device")) as image_directory, mount_nested_disk(image_directory, fabric.get_path("rack-1.data")):
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
        fabric.start_nodes()
        client, guest = Guest(fabric, 2).attach_and_wait(2), InterfaceGuest(fabric, 1, "vm1").attach_and_wait(1, managed=True)
        fabric.attach_vm(1, mac=MAC, ip="192.168.0.10", managed=True)
        fabric.require_vm_state(1, MAC, "durable")
        time.sleep(2)
        with freeze_disk(image_directory):
            if not is_control:
                fabric.start_process("command", fabric.build_vm_command("detach", 1, MAC))
                time.sleep(2)
                print("rack of the VM, 2 s after its detach:", fabric.get_rack(MAC))
            process = fabric.processes["rack-1"]
            process.terminate()
            time.sleep(5)
            fabric.check_equal("exit status, 5 s after SIGTERM", process.poll(), 0)
            print("replies of another guest:", client.count_ping_replies(guest.ip))


run_scenario(check_product)
