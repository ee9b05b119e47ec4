#!/usr/bin/env python3
"""O13, O14: 'evpn restart' leaves no node drained if its terminal closes. The control sends SIGTERM instead of SIGHUP."""
import signal
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    signal_number = signal.SIGTERM if is_control else signal.SIGHUP

    def is_drained():
        segments = deployment.call_api("leaf-2", "ethernet-segments", {"racks": [1]}) or []
        return not any(member["switch"] == "10.0.0.1" and member["next_hop"] for segment in segments for member in segment["members"])

    time.sleep(3)
    process = deployment.start_evpn("restart leaf-1 -i inventory.yaml")
    deployment.cleanups.callback(process.kill)
    deadline = time.monotonic() + 10
    while not is_drained():
        if time.monotonic() > deadline:
            raise RuntimeError(f"leaf-1 was not drained within 10 s: {process.communicate(timeout=5)[0]}")
        time.sleep(0.005)
    process.send_signal(signal_number)
    print(process.communicate(timeout=30)[0])
    time.sleep(3)
    deployment.run_evpn("restart leaf-1 -i inventory.yaml")
    time.sleep(3)
    deployment.check_equal("leaf-1 is drained after a second run", is_drained(), False)


run_scenario(check_product)
