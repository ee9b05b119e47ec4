"""Reflectors whose file systems are not mounted after a power failure."""
import signal
import time

from harness.deployment import require_condition
from harness.routed import add_network, list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command

REFLECTORS = ["rr-1", "rr-2"]
RETURNING_NODES = [*REFLECTORS, "leaf-1", "leaf-2", "racks-2"]


def stop_and_unmount(fabric):
    """Store a network and a VM, kill every node, and unmount the disks of the reflectors. Return the disks and the VM's MAC."""
    disks = [fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", name))) for name in REFLECTORS]
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    mac = fabric.attach_vm(1, 1)
    fabric.stop_nodes(*fabric.list_nodes())
    for disk in disks:
        run_command(f"umount {disk}")
    return disks, mac


def mount_disks(disks):
    for disk in disks:
        run_command(f"mount -o loop {disk}.img {disk}")


def start_nodes(fabric):
    fabric.start_nodes(*RETURNING_NODES)
    require_condition(lambda: all(fabric.get_status(name).get("serving") or fabric.processes[name].poll() for name in REFLECTORS), "the reflectors serve or have exited", 30)


def restart_nodes(fabric):
    fabric.stop_nodes(*RETURNING_NODES, signal_number=signal.SIGTERM)
    start_nodes(fabric)


def check_stores_after_restart(fabric, mac):
    time.sleep(5)
    restart_nodes(fabric)
    time.sleep(3)
    for name in REFLECTORS:
        fabric.check_equal(f"subnets on {name}", list_subnet_vnis(fabric, name), {"blue": [101]})
        fabric.check_equal(f"rack of the durable VM on {name}", fabric.get_rack(mac, name), 1)
