#!/usr/bin/env python3
"""H6: a guest with 50 macvlans that have only IPv6 addresses leaves a rack process whose disk is full. --control leaves the disk empty."""
import contextlib
import os
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import CLONE_NEWNS, call_libc, require_condition, run_command

MACS = [f"02:42:ac:11:12:{index:02x}" for index in range(50)]


def check_migration(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.start_nodes()
    guest = Guest(fabric, 20, has_ipv6=True).attach_and_wait(1, macs=MACS)
    for index, mac in enumerate(MACS):
        guest.run_command(f"ip link add link eth0 name macvlan{index} address {mac} up type macvlan mode bridge")
    require_condition(lambda: all(fabric.get_rack(mac) == 1 for mac in MACS), "every further MAC is learned")
    # Duplicate address detection starts within 1 s.
    time.sleep(3)
    fabric.require_vm_state(1, guest.mac, "durable")
    print("file sizes:", {entry.name: entry.stat().st_size for entry in os.scandir(directory)})
    with contextlib.suppress(OSError), open(os.path.join(directory, "filler"), "ab", buffering=0) as filler:
        while not is_control:
            filler.write(bytes(4096))
    result = fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2, must_succeed=False)
    fabric.check_true("vm migrate", result.returncode == 0, result.stderr.strip())


def check_product(fabric, is_control):
    directory = fabric.get_path("rack-1.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=192k tmpfs {directory}")
    try:
        check_migration(fabric, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
