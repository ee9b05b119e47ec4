#!/usr/bin/env python3
"""B3, H12: after a power loss, a VM of the configuration's vms that was started elsewhere does not take its address back.

The configuration file and the admin socket of rack 1 are in one directory, as in docs/configuration.md, on ext4 on a loop device.
The file system is shut down without writing its dirty pages, and the process is killed. The VM is attached in rack 2, and rack 1 returns.
--control writes the dirty pages first.
"""
import fcntl
import json
import os
import struct
import time

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, require_condition, run_command
from harness.testbed import VNI

MAC = "02:00:00:00:00:0a"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
JOURNAL_COMMIT_INTERVAL = 5


def start_rack(fabric, directory):
    fabric.start_process("rack-1", [fabric.binary, "rack", "--config", os.path.join(directory, "rack.yaml")])
    require_condition(lambda: fabric.has_status("rack-1", "serving"), "rack-1 is serving")


def shut_down_file_system(directory):
    if not os.path.ismount(directory):
        raise RuntimeError(f"{directory} is not a mount point")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def check_power_loss(fabric, image, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    config = fabric.configs.pop("rack-1")
    config["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": "192.168.0.10", "managed": True}]
    with open(os.path.join(directory, "rack.yaml"), "w") as file:
        json.dump({**config, "admin": "rack.sock"}, file)
    run_command(f"sync --file-system {directory}")
    os.symlink(os.path.join(directory, "rack.sock"), fabric.get_path("rack-1.sock"))
    for name in fabric.configs:
        fabric.start_node(name)
    start_rack(fabric, directory)
    fabric.wait_until_settled(*fabric.processes)
    fabric.require_vm_state(1, MAC, "durable")
    time.sleep(JOURNAL_COMMIT_INTERVAL + 2)
    if is_control:
        run_command(f"sync --file-system {directory}")
    shut_down_file_system(directory)
    fabric.stop_node("rack-1")
    fabric.attach_vm(2, mac=MAC, ip="192.168.0.10", managed=True)
    fabric.require_vm_state(2, MAC, "durable")
    run_command(f"umount {directory}")
    run_command(f"mount -o loop {image} {directory}")
    print(run_command(f"find {directory} -type f -printf %P:%s\\n"), end="")
    start_rack(fabric, directory)
    time.sleep(5)
    fabric.check_equal("rack of the VM", fabric.get_rack(MAC), 2)
    fabric.check_equal("its states in racks 1 and 2", [fabric.get_vm_state(rack, MAC) for rack in (1, 2)], ["superseded", "durable"])


def check_product(fabric, is_control):
    image, directory = fabric.get_path("disk.img"), fabric.get_path("disk")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mkfs.ext4 -q {image} 16M")
    run_command(f"mount -o loop {image} {directory}")
    try:
        check_power_loss(fabric, image, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
