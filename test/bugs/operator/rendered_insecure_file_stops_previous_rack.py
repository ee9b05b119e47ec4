#!/usr/bin/env python3
"""O35, O23: VMs keep their traffic until the last step of the upgrade, and a unit restarts its node after any exit.

For an inventory with 'insecure', CHANGELOG.md says to render the files again before the upgrade, since step 1 refuses those of 0.4.
The new file of a rack process has the key 'insecure', which 0.4 refuses. After a crash or a reboot before step 6, that process never starts.

Cause: buildNodes (internal/ops/deploy/nodes.go) writes 'insecure: true' instead of 'sealing: off', which both releases read.
--control appends 'sealing: off' to the file of 0.4 instead.
"""
import os

from harness.deployment import run_scenario
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    previous = os.path.abspath(os.environ["EVPN_RELEASE_0_4"])
    run_command("ip address add 192.0.2.21/32 dev lo")
    fabric.build_inventory({1: [1, 2]}, insecure=True)
    del fabric.inventory["tls_directory"]
    fabric.inventory["rack_processes"][0]["listen"] = "192.0.2.21:1900"
    fabric.write_inventory()
    fabric.run_evpn("deploy render inventory.yaml --output rendered", 0, True, previous)
    fabric.copy_rendered_files(*fabric.list_nodes())
    fabric.start_nodes(*fabric.list_nodes(), binary=previous)
    for name in fabric.list_nodes():
        fabric.run_evpn(f"deploy ready --admin {fabric.get_socket_path(name)}", 0, True, previous)
    fabric.attach_vm(1, 1)
    if is_control:
        fabric.write_file("etc/racks-1.yaml", fabric.read_file("etc/racks-1.yaml") + "sealing: off\n")
    else:
        fabric.run_evpn("deploy render inventory.yaml --output rendered", 0, True)
        fabric.copy_rendered_files(*fabric.list_nodes())
    fabric.run_evpn("config validate rack etc/racks-1.yaml", 0)
    fabric.stop_nodes("racks-1")
    fabric.start_nodes("racks-1", binary=previous)
    is_serving = wait_until(lambda: fabric.get_status("racks-1").get("serving"), 10)
    fabric.check_true("the rack process of 0.4 serves after a crash", is_serving, fabric.read_log("racks-1").splitlines()[-1])


run_scenario(check_product)
