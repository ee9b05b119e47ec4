#!/usr/bin/env python3
"""A14, H13: the hook detaches a domain's ports at its stop, which withdraws their addresses at once.

If the rack process does not answer at that moment, the hook gives up at once, and nothing repeats the detach (detachPorts in
plugins/evpn-libvirt-hook/main.go). The address stays until address_timeout, and the port stays failed for good, so the rack process is
never settled again. Here the process has crashed, and is back after 2 s, well within the timeout of the hook.
--control stops the domain after the process is back.
"""
import threading

from harness.connectors import DOMAIN_MAC, LibvirtServer
from harness.fabric import run_scenario
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    server = LibvirtServer(fabric, 1)
    server.wait_until_ready()
    server.run_virsh("create " + fabric.get_path("guest.xml"))
    fabric.require_vm_state(1, DOMAIN_MAC, "durable")
    fabric.stop_node("rack-1")
    destruction = threading.Thread(target=lambda: server.run_virsh("destroy guest"))
    if not is_control:
        destruction.start()
        destruction.join(2)
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.has_status("rack-1", "serving"))
    if is_control:
        destruction.start()
    destruction.join()
    wait_until(lambda: not fabric.list_vms(1) and fabric.get_rack(DOMAIN_MAC) is None and fabric.has_status("rack-1", "settled"), 8)
    fabric.check_equal("state of the stopped domain's port", fabric.get_vm_state(1, DOMAIN_MAC), None)
    fabric.check_equal("location", fabric.get_rack(DOMAIN_MAC), None)
    fabric.check_true("the rack process is settled", fabric.has_status("rack-1", "settled"), fabric.get_status("rack-1").get("reasons"))


run_scenario(check_product)
