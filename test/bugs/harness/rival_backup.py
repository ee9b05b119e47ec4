"""Rival definitions of networks in a harness.fabric.Fabric, by two restores: one undoes some calls, and a late one brings them back."""

import contextlib
import glob
import os
import shutil

from harness.system import run_command


def create_backup(fabric, archive):
    run_command(f"{fabric.binary} backup --output {fabric.get_path(archive)} --admin {fabric.get_socket_path('reflector-1')}")


def restore_backup(fabric, archive, name):
    shutil.rmtree(fabric.get_path(fabric.configs[name]["data_dir"]), ignore_errors=True)
    run_command(f"{fabric.binary} restore {fabric.get_path(archive)} --config {fabric.write_config(name)}")


@contextlib.contextmanager
def record_rival_calls(fabric):
    """Leave the network calls of the block only in a backup. Every reflector and switch then loses its disk, and the state before the block is restored."""
    create_backup(fabric, "base.tar.gz")
    yield
    create_backup(fabric, "rival.tar.gz")
    fabric.stop_nodes(*fabric.configs)
    for path in glob.glob(fabric.get_path("data-*")):
        shutil.rmtree(path)
    for path in glob.glob(fabric.get_path("*.records")):
        os.remove(path)
    restore_backup(fabric, "base.tar.gz", "reflector-1")
    fabric.start_nodes()


def restore_rival_calls(fabric, name):
    """Start the reflector name again with the backup of record_rival_calls."""
    fabric.stop_node(name)
    restore_backup(fabric, "rival.tar.gz", name)
    fabric.start_node(name)
    fabric.wait_until_settled(name)
