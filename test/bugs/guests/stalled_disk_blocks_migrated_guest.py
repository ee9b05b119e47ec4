#!/usr/bin/env python3
"""B3, H7: a migrated guest's RARP activates its port although the disk of the destination's VM files is stalled.

The files are on ext4 on a loop device, which is frozen after 'vm prepare', as for a snapshot. --control does not freeze it.
"""
import os

from guest_harness import CLONE_NEWNS, Guest, call_libc, run_command, run_scenario, wait_until


def check_migration(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client, source, destination = Guest(fabric, 2).attach_and_wait(1), Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 1)
    fabric.run_vm_command("prepare", 1, source.mac, "--to-netns", destination.get_namespace_path(), to_rack=2)
    if not is_control:
        run_command(f"fsfreeze --freeze {directory}")
    try:
        source.run_command("ip address flush dev eth0")
        destination.send_rarp()
        wait_until(lambda: fabric.get_rack(source.mac) == 2, 8)
        fabric.check_equal("rack of the address within 8 s of the RARP", fabric.get_rack(source.mac), 2)
        fabric.check_equal("replies of the guest", client.count_ping_replies(source.ip), 10)
        print("rack-2 reports settled:", fabric.get_status("rack-2")["settled"])
    finally:
        if not is_control:
            run_command(f"fsfreeze --unfreeze {directory}")


def check_product(fabric, is_control):
    image, directory = fabric.get_path("disk.img"), fabric.get_path("rack-2.sock.vms")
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
