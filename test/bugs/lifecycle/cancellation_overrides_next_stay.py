#!/usr/bin/env python3
"""C14, C16: a canceled migration and the deletion at its source do not withdraw a stay that began after the cancellation.

An orchestrator cancels a live migration, and moves the VM by an attach and a detach instead. There is no fault.
The guest at the destination is on a TAP device, and sends nothing. --control leaves out the prepare and its cancellation.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import run_command

ATTEMPT_COUNT = 3


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    for index in range(ATTEMPT_COUNT):
        mac, ip = f"{MAC[:-2]}{index:02x}", f"{IP[:-1]}{index}"
        source, target = ({"tap": f"{side}{index}", "mac": mac, "ip": ip, "managed": True} for side in ("source", "target"))
        for name in (source["tap"], target["tap"]):
            run_command(f"ip tuntap add {name} mode tap")
            run_command(f"ip link set {name} address {mac} mtu 1390 up")
        fabric.attach_durably(1, sequence="1", **source)
        if not is_control:
            fabric.attach_vm(2, inactive=True, sequence="2", **target)
            fabric.call_vm(1, "prepare", mac, to_rack=2)
            fabric.call_vm(2, "detach", mac)
            fabric.call_vm(1, "activate", mac)
        fabric.attach_vm(2, sequence="2", **target)
        time.sleep(0.5)
        fabric.call_vm(1, "detach", mac)
        time.sleep(3)
        rack, state = fabric.get_rack(mac, "switch-3"), fabric.call_vm(2, "list", mac)[0]["state"]
        fabric.check_true(f"{mac} has its address", (rack, state) == (2, "durable"),
                          f"expected rack 2 and durable, got rack {rack} and {state}")


run_scenario(check_scenario)
