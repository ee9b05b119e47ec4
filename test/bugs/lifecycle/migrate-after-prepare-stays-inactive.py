#!/usr/bin/env python3
"""B3: after "vm migrate" has succeeded, the address is in the destination, also if a port was prepared there."""
from harness.recovery import run_scenario
from harness.system import wait_until
from harness.testbed import VNI

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.201")
    fabric.wait_until_durable(1, MAC)
    arguments = ["--admin", fabric.get_path("rack-1.sock"), "--rack", 1, "--vni", VNI, "--mac", MAC, "--to-rack", 2, "--to-admin", fabric.get_path("rack-2.sock")]
    if not is_control:
        fabric.run_cli("vm", "prepare", *arguments).check_returncode()
    result = fabric.run_cli("vm", "migrate", *arguments)
    print(result.stdout.strip(), result.stderr.strip())
    expected_rack = 2 if result.returncode == 0 else 1
    wait_until(lambda: fabric.get_state(expected_rack, MAC) == "durable", 5)
    fabric.check_equal("state and rack", (fabric.get_state(expected_rack, MAC), fabric.get_rack(MAC)), ("durable", expected_rack))


run_scenario(check_product)
