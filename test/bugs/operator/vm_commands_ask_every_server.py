#!/usr/bin/env python3
"""On a large inventory, vm update and vm list reach a VM's active, prepared and superseded ports without asking every server.

With --control, the inventory has only the running nodes.
"""
import json

from harness.deployment import format_mac, require_condition, run_scenario
from harness.guests import InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_inventory({rack: [1] for rack in range(1, 5)}, reflector_count=1)
    fabric.start_fabric()
    fabric.write_large_inventory("large.yaml", 0 if is_control else 3000)
    for rack in (1, 2):
        fabric.attach_vm(rack, 1, interface=InterfaceGuest(fabric, 1, f"vm{rack}", has_ipv4=False).interface)
    mac = format_mac(1)
    fabric.attach_vm(4, 2)
    require_condition(lambda: fabric.call_api("racks-1", "vm/list")[0]["state"] == "superseded", "the port in rack 1 is superseded")
    InterfaceGuest(fabric, 1, "vm3", has_ipv4=False)
    fabric.run_evpn(f"vm prepare -i large.yaml --rack 2 --to-rack 3 --to-interface vm3 --vni 100 --mac {mac}", 0)

    def list_ports(flags, expected_status=0):
        output = fabric.run_evpn("vm list --json -i large.yaml " + flags, expected_status, True)[1]
        return sorted((vm["rack"], vm["state"], vm.get("ips")) for vm in json.JSONDecoder().raw_decode(output, output.index("["))[0])

    fabric.run_evpn(f"vm update -i large.yaml --rack 2 --vni 100 --mac {mac} --ips 10.1.0.1", 0)
    ports = [(1, "superseded", ["10.1.0.1"]), (2, "durable", ["10.1.0.1"]), (3, "inactive", ["10.1.0.1"])]
    # Exit status 0 shows that no stopped server was asked.
    fabric.check_equal("ports of the MAC", list_ports(f"--mac {mac}"), ports)
    fabric.check_equal("ports of the VNI in other racks than 1", [port for port in list_ports("--vni 100") if port[0] != 1], ports[1:] + [(4, "durable", None)])
    fabric.check_equal("ports of an unused VNI", list_ports("--vni 101"), [])
    fabric.check_equal("ports in all racks", list_ports("--vni 100 --all-racks", 0 if is_control else 1), ports + [(4, "durable", None)])


run_scenario(check_product)
