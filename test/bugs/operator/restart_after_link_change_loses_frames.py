#!/usr/bin/env python3
"""H23: 'evpn restart' of a rack process keeps its links, and loses no frame.

Rack 1 starts with links to leaf-3, leaf-1 and leaf-2, and 'config apply' removes the first. At the next 'evpn restart' of
its process the switches see both remaining links go down, and the guest loses frames.

--control removes the last link of the list, which changes no index.
"""
import time

from harness.deployment import run_scenario
from harness.tap_guests import Flow, Guest


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2, 3] if is_control else [3, 1, 2], 2: [1, 2, 3]})
    fabric.start_fabric()
    guest, peer = Guest(1).attach_device(fabric, 1), Guest(2).attach_device(fabric, 2)
    fabric.inventory["rack_processes"][0]["racks"][0]["switches"].remove("leaf-3")
    fabric.write_inventory()
    fabric.run_evpn("config apply -i inventory.yaml", 0, True)
    fabric.wait_until_settled()
    log_offsets = {name: len(fabric.read_log(name)) for name in ("leaf-1", "leaf-2")}
    flows = {"from rack 1": Flow(guest, peer, 0.002), "to rack 1": Flow(peer, guest, 0.002)}
    time.sleep(1)
    fabric.run_evpn("restart racks-1 -i inventory.yaml", 0)
    time.sleep(1)
    for name, flow in flows.items():
        counts = flow.stop_sending()
        fabric.check_true(f"no datagram {name} is lost", counts["lost"] == 0, counts)
    for name, offset in log_offsets.items():
        fabric.check_equal(f"link failures in the log of {name}", fabric.read_log(name)[offset:].count('msg="link down"'), 0)


run_scenario(check_product)
