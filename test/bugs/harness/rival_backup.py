"""Rival definitions of networks, by two restores: one undoes some calls, and a late one brings them back."""

import contextlib
import glob
import os
import shutil

from harness.deployment import Deployment
from harness.system import run_command


def create_backup(fabric, archive):
    if isinstance(fabric, Deployment):
        # Without --force, a reflector whose switches are unreachable may refuse.
        fabric.run_evpn(f"backup --force --output {archive} --admin {fabric.get_socket_path('rr-1')}", 0, True)
        return
    run_command(f"{fabric.binary} backup --output {fabric.get_path(archive)} --admin {fabric.get_socket_path('reflector-1')}")


def restore_backup(fabric, archive, name):
    if isinstance(fabric, Deployment):
        shutil.rmtree(fabric.get_path("state", name), ignore_errors=True)
        fabric.run_evpn(f"restore {archive} --config etc/{name}.yaml", 0, True)
        return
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


@contextlib.contextmanager
def record_isolated_calls(fabric, archive="rival.tar.gz"):
    """Like record_rival_calls, for a Deployment with running guests: the switches are partitioned from the block's calls, and only the reflectors lose their disks."""
    reflectors = fabric.list_nodes("reflectors")
    create_backup(fabric, f"base-{archive}")
    fabric.partition_nodes(reflectors, fabric.list_nodes("switches"))
    # The kernel would retransmit an open session's records after the heal, even those of a killed process.
    for name in fabric.list_nodes("switches"):
        fabric.wait_for_closed_sessions(int(name.removeprefix("leaf-")))
    yield
    create_backup(fabric, archive)
    fabric.stop_nodes(*reflectors)
    run_command("nft delete table ip partition")
    fabric.delete_reflector_stores()
    restore_backup(fabric, f"base-{archive}", "rr-1")
    fabric.start_nodes(*reflectors)
    fabric.wait_until_settled()


def restore_rival_calls(fabric, name, archive="rival.tar.gz"):
    """Start the reflector name again with the backup archive. In a Deployment, which may be partitioned, the caller waits for it."""
    fabric.stop_nodes(name)
    restore_backup(fabric, archive, name)
    if isinstance(fabric, Deployment):
        fabric.start_nodes(name)
        return
    fabric.start_node(name)
    fabric.wait_until_settled(name)
