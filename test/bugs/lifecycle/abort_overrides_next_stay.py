#!/usr/bin/env python3
"""C14, C16: an aborted migration does not override a stay that begins just after it, under the offered sequence.

The guests are on TAP devices, and send nothing. --control leaves out the migration.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import run_command


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    for index, is_detached_first in enumerate((True, False)):
        mac, ip = f"{MAC[:-2]}{index:02x}", f"{IP[:-1]}{index}"
        source, target = ({"tap": f"{side}{index}", "mac": mac, "ip": ip, "managed": True} for side in ("source", "target"))
        for name in (source["tap"], target["tap"]):
            run_command(f"ip tuntap add {name} mode tap")
            run_command(f"ip link set {name} address {mac} mtu 1390 up")
        fabric.attach_durably(1, sequence="1", **source)
        if not is_control:
            fabric.call_vm(1, "migration/begin", mac, to_rack=2, close_device=True)
            fabric.call_vm(1, "migration/abort", mac, to_rack=2)
        if is_detached_first:
            fabric.call_vm(1, "detach", mac)
        fabric.attach_vm(2, sequence="2", **target)
        if not is_detached_first:
            time.sleep(0.5)
            fabric.call_vm(1, "detach", mac)
        time.sleep(2)
        rack, state = fabric.get_rack(mac, "switch-3"), fabric.call_vm(2, "list", mac)[0]["state"]
        fabric.check_true(f"{mac} has its address", (rack, state) == (2, "durable"), f"expected rack 2 and durable, got rack {rack} and {state}")


run_scenario(check_scenario)
