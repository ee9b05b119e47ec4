#!/usr/bin/env python3
"""A third party's routes are imported once its rack is below limits.addresses_per_rack again (X9, X11, B3, C32).

VTEP 20 fills its rack to the reflector's limit of 8. A host then moves to it from VTEP 21, whose speaker withdraws its
route. VTEP 20 then withdraws all other hosts. --control withdraws those before the move.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition, wait_until
from harness.thirdparty import enable_vxlan

HOST_MAC = "02:00:00:00:05:05"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    fabric.configs["reflector-1"]["limits"] = {"addresses_per_rack": 8}
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    target, source = Speaker(20), Speaker(21)
    others = [encode_mac_route(target.router_id, f"02:00:00:00:06:{number:02x}") for number in range(7)]
    target.advertise_flooding()
    target.advertise_routes(*others)
    source.advertise_flooding()
    source.advertise_routes(encode_mac_route(source.router_id, HOST_MAC))
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host is imported")
    time.sleep(3)
    if is_control:
        target.withdraw_routes(*others)
    target.advertise_routes(encode_mac_route(target.router_id, HOST_MAC), communities=encode_mobility(1))
    time.sleep(0.2)
    source.withdraw_routes(encode_mac_route(source.router_id, HOST_MAC))
    time.sleep(3)
    target.withdraw_routes(*others)
    require_condition(lambda: fabric.get_rack("02:00:00:00:06:00", "switch-1") is None, "the other hosts are withdrawn")
    wait_until(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, 15)
    print(fabric.get_status("reflector-1")["detail"]["gateway"])
    fabric.check_equal("rack of the moved host at switch-1, up to 15 s after rack 920 has room", fabric.get_rack(HOST_MAC, "switch-1"), 920)


run_scenario(check_product)
