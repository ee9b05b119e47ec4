#!/usr/bin/env python3
"""B3, H7: a migrated guest's RARP activates its port although the disk of the destination's VM store is stalled.

The store is on ext4 on a loop device, which is frozen after 'vm prepare', as for a snapshot. --control does not freeze it.
"""
import contextlib
import os
import subprocess

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import CLONE_NEWNS, call_libc, run_command, wait_until

FREEZE_SCRIPT = 'trap "" HUP INT PIPE TERM; fsfreeze --freeze "$0" || exit; echo frozen; read line; fsfreeze --unfreeze "$0"'


@contextlib.contextmanager
def freeze_file_system(directory):
    """A frozen file system keeps its loop device after the last unmount, and its writers cannot be killed.

    So a process in a session of its own unfreezes it at the end of its standard input, also after a SIGKILL of this process group.
    """
    if not os.path.ismount(directory):
        raise RuntimeError(f"{directory} is not a mount point")
    with subprocess.Popen(["sh", "-c", FREEZE_SCRIPT, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as process:
        if not process.stdout.readline():
            raise RuntimeError(f"fsfreeze --freeze {directory} has failed")
        yield


def check_migration(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-2"]["data_dir"] = "rack-2.data"
    fabric.start_nodes()
    client, source, destination = Guest(fabric, 2).attach_and_wait(1), Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 1)
    fabric.run_vm_command("prepare", 1, source.mac, "--to-netns", destination.get_namespace_path(), to_rack=2)
    with contextlib.nullcontext() if is_control else freeze_file_system(directory):
        source.run_command("ip address flush dev eth0")
        destination.send_rarp()
        wait_until(lambda: fabric.get_rack(source.mac) == 2, 8)
        fabric.check_equal("rack of the address within 8 s of the RARP", fabric.get_rack(source.mac), 2)
        fabric.check_equal("replies of the guest", client.count_ping_replies(source.ip), 10)
        print("rack-2 reports settled:", fabric.get_status("rack-2")["settled"])


def check_product(fabric, is_control):
    image, directory = fabric.get_path("disk.img"), fabric.get_path("rack-2.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mkfs.ext4 -q {image} 16M")
    run_command(f"mount -o loop {image} {directory}")
    try:
        check_migration(fabric, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
