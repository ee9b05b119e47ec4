#!/usr/bin/env python3
"""P4, P6: the settings of 'vm update' follow each 'virsh migrate --live', also those of a suspended guest.

A suspended guest sends no frame, so after its first migration its port is inactive and no rack has its address. The second
destination gets no settings, and applies the metadata: the rate limit is gone, and a revoked IP is permitted again.
Cause: Forwarder.ReceiveLinkSettings finds the source only by the address, and answerSettingsRequest omits an inactive port.

--control resumes the guest between the two migrations.
"""
import time

from harness.connectors import DOMAIN_MAC, LibvirtServer
from harness.fabric import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    first, second = LibvirtServer(fabric, 1), LibvirtServer(fabric, 2)
    first.wait_until_ready()
    second.wait_until_ready()

    def check_settings(rack):
        vm = fabric.list_vms(rack)[0]
        fabric.check_equal(f"rate and IPs in rack {rack}", (vm.get("egress_bits_per_second"), vm["ips"]), (10_000_000, ["192.168.0.2"]))

    first.run_virsh("create " + fabric.get_path("guest.xml"))
    fabric.run_vm_command("update", 1, DOMAIN_MAC, "--egress-rate", "10Mbit", "--ips", "192.168.0.2")
    first.run_virsh("suspend guest")
    first.migrate_domain(second)
    check_settings(2)
    if is_control:
        second.run_virsh("resume guest")
        second.run_virsh("reset guest")
        fabric.require_vm_state(2, DOMAIN_MAC, "durable")
        second.run_virsh("suspend guest")
    time.sleep(2)
    print("before the second migration: state", fabric.get_vm_state(2, DOMAIN_MAC), "and location", fabric.get_rack(DOMAIN_MAC))
    second.migrate_domain(first)
    first.run_virsh("resume guest")
    first.run_virsh("reset guest")
    fabric.require_vm_state(1, DOMAIN_MAC, "durable")
    check_settings(1)


run_scenario(check_product)
