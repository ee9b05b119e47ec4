#!/usr/bin/env python3
"""P4, P6: the settings of 'vm update', such as --egress-rate, follow a migration.

'virsh migrate --live' silently drops them: the limit is gone, and a revoked IP is permitted again. attachPorts
(plugins/evpn-libvirt-hook/main.go) knows only the metadata, which has no attribute for a rate, although docs/known-issues.md
recommends --egress-rate for libvirt. --control migrates nothing.
"""
from harness.connectors import DOMAIN_MAC, LibvirtServer
from harness.fabric import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    source, destination = LibvirtServer(fabric, 1), LibvirtServer(fabric, 2)
    source.wait_until_ready()
    destination.wait_until_ready()
    source.run_virsh("create " + fabric.get_path("guest.xml"))
    fabric.run_vm_command("update", 1, DOMAIN_MAC, "--egress-rate", "10Mbit", "--ips", "192.168.0.2")
    if not is_control:
        source.migrate_domain(destination)
    rack = 1 if is_control else 2
    fabric.require_vm_state(rack, DOMAIN_MAC, "durable")
    vm = fabric.list_vms(rack)[0]
    fabric.check_equal("rate and IPs", (vm.get("egress_bits_per_second"), vm["ips"]), (10_000_000, ["192.168.0.2"]))


run_scenario(check_product)
