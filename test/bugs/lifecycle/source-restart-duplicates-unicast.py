#!/usr/bin/env python3
"""H7, H8: a frame that a VM has received before its pause is not delivered again at the destination.

A migration from rack 1 to rack 2 is prepared, and the source's process restarts. A guest of rack 1 sends frames to the VM,
and the migration is then prepared again and completed. --control leaves the restart out. It imports dataplane.py of test/bugs/forwarding.
"""
import time

from harness.dataplane import Port, require_condition, run_scenario
from harness.system import repeat_at_interval, run_command
from harness.testbed import VNI

FRAME_COUNT = 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    sender, source_port = fabric.attach_ports([1, 1])
    destination_port = Port("destination", 2, VNI, source_port.mac, source_port.ip)
    run_command("ip -batch -", f"tuntap add destination mode tap\nlink set destination address {source_port.mac.hex(':')} mtu 1390 up\n")

    def call_vm(rack, operation, **settings):
        return fabric.call_api(f"rack-{rack}", f"vm/{operation}", {"rack": rack, "vni": VNI, "mac": source_port.mac.hex(":"), **settings})

    sequence = int(call_vm(1, "list")[0]["sequence"]) + 2
    call_vm(2, "attach", tap="destination", ip=source_port.ip, managed=True, inactive=True, sequence=str(sequence))
    call_vm(1, "prepare", to_rack=2)
    time.sleep(1.2)
    if not is_control:
        fabric.stop_node("rack-1")
        fabric.start_node("rack-1")
        require_condition(lambda: fabric.is_settled("rack-1"), "rack-1 is settled")
        time.sleep(1.2)

    repeat_at_interval(FRAME_COUNT, 0.02, lambda number: fabric.send_frame(sender, source_port.mac, 1, number))
    require_condition(lambda: len(fabric.list_received(source_port, 1)) == FRAME_COUNT, "the VM receives every frame in rack 1", 2)
    call_vm(1, "prepare", to_rack=2)
    call_vm(1, "pause")
    call_vm(2, "activate")
    time.sleep(1)
    repeated = fabric.list_received(destination_port, 1)
    fabric.check_true("frames that the VM receives again in rack 2", not repeated, f"expected none, got {repeated}")


run_scenario(check_product)
