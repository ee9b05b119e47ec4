"""Switches whose record logs are on a disk of their own."""
import contextlib
import os
import time

from harness.disk_faults import freeze_disk, mount_disk


@contextlib.contextmanager
def stall_record_logs(fabric, moves_vm):
    """Start a fabric whose switches have a STATE_DIRECTORY, as in their units, and freeze its disk. With moves_vm each switch then writes."""
    disk = fabric.cleanups.enter_context(mount_disk(fabric.get_path("switch-state")))
    os.environ["STATE_DIRECTORY"] = disk
    fabric.build_inventory({1: [1, 2], 2: [3, 4]})
    fabric.start_fabric()
    mac = fabric.attach_vm(1, 1)
    fabric.attach_vm(2, 2)
    with freeze_disk(disk):
        if moves_vm:
            fabric.migrate_vm(mac, 1, 2)
        time.sleep(2)
        yield
