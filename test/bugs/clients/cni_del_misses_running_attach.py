#!/usr/bin/env python3
"""A13: DEL withdraws the container's address, and leaves no port.

The runtime kills an ADD whose attach waits for a slow disk (1 s), and then runs DEL, which succeeds. The attach completes afterwards.
Its address is announced with an IP that the IPAM has released, and its port stays failed for good. resolvePortName
(internal/agent/names.go) precedes the VM's lock, and a name is indexed only after the commit, so a detach by name does not wait for
the attach as one by MAC does. --control lets the disk resume before DEL.
"""
import time

from harness.connectors import Container, wait_for_cni
from harness.disk_faults import freeze_disk, mount_disk
from harness.fabric import run_scenario

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("disk")) as directory:
        fabric.build_configs({1: [1]})
        fabric.configs["rack-1"]["data_dir"] = directory + "/store"
        fabric.start_nodes()
        container, deletion = Container(fabric, "first", 1), None
        with freeze_disk(directory):
            addition = container.start_cni("ADD", runtimeConfig={"mac": MAC})
            time.sleep(0.6)
            addition.kill()
            addition.wait()
            if not is_control:
                deletion = container.start_cni("DEL")
            time.sleep(0.5)
        if is_control:
            time.sleep(1)
            deletion = container.start_cni("DEL")
        status, output = wait_for_cni(deletion)
        if status != 0:
            raise RuntimeError(f"DEL has failed: {output}")
        time.sleep(3)
        fabric.check_equal("state of the port after DEL", fabric.get_vm_state(1, MAC), None)
        fabric.check_equal("location after DEL", fabric.get_rack(MAC), None)
        fabric.stop_node("rack-1")


run_scenario(check_product)
