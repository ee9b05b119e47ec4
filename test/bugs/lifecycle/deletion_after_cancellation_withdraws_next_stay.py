#!/usr/bin/env python3
"""C16, C18: the deletion at a source rack does not withdraw the VM's next stay, which has a higher sequence.

An orchestrator cancels a live migration, and moves the VM by a detach and an attach instead. There is no fault.
The guest at the destination is on a TAP device, and sends nothing. --control leaves out the prepare and its cancellation.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import run_command
from harness.testbed import VNI

ATTEMPT_COUNT = 5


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
        start = time.monotonic()
        fabric.call_vm(1, "detach", mac)
        fabric.attach_vm(2, sequence="2", **target)
        print(f"     detach and attach took {time.monotonic() - start:.3f} s")
        time.sleep(2)
        rack, state = fabric.get_rack(mac, "switch-3"), fabric.call_vm(2, "list", mac)[0]["state"]
        changes = fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": mac})
        fabric.check_true(f"{mac} has its address", (rack, state) == (2, "durable"),
                          f"expected rack 2 and durable, got rack {rack} and {state}; last change: {changes[0]}")


run_scenario(check_scenario)
