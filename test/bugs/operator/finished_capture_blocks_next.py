#!/usr/bin/env python3
"""O28: a capture can start directly after another capture of the link has ended."""
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1]})
    deployment.start_fabric()
    command = "capture leaf-1 --rack 1 --output link.pcap --duration 500ms -i inventory.yaml"
    deployment.run_evpn(command, 0)
    if is_control:
        time.sleep(2.5)
    deployment.check_equal("exit status of the second capture", deployment.run_evpn(command)[0], 0)


run_scenario(check_product)
