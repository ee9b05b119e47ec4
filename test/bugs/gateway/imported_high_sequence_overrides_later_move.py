#!/usr/bin/env python3
"""An earlier stay at a third party does not delete a later location, also under an inherited high sequence (B3, C14, C16).

An unmanaged VM takes the MAC of a deleted VM with the sequence 2^62, or 5 with --control. While the speaker's gateway is
cut off from the fabric, the VM moves from rack 1 to the speaker's VTEP, and a second later to rack 2.
"""
import time

from harness.fabric import run_scenario
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition, run_command
from harness.testbed import VNI
from harness.thirdparty import apply_nftables, enable_vxlan

MAC, IP = "02:00:00:00:01:01", "192.168.0.1"
KEY = {"vni": VNI, "mac": MAC}


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2, gateway={"segments": [VNI], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    speaker, route = Speaker(20), encode_mac_route("192.0.2.20", MAC, IP)
    speaker.advertise_flooding()
    fabric.attach_vm(2, mac="02:00:00:00:01:02", ip="192.168.0.2", managed=True)
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True, sequence=str(5 if is_control else 1 << 62))
    require_condition(lambda: fabric.get_rack(MAC) == 1, "the managed VM is learned")
    fabric.call_api("rack-1", "vm/detach", {"rack": 1, **KEY})
    require_condition(lambda: fabric.get_rack(MAC) is None, "the managed VM is withdrawn")
    fabric.attach_vm(1, mac=MAC, ip=IP)
    require_condition(lambda: fabric.get_rack(MAC) == 1, "the unmanaged VM is learned")
    time.sleep(2)

    apply_nftables("""table inet fault {
        chain input { type filter hook input priority 0
            ip saddr 127.0.0.1 ip daddr { 127.0.0.2, 127.0.1.0/24 } drop
            ip daddr 127.0.0.1 ip saddr { 127.0.0.2, 127.0.1.0/24 } drop; }
    }""")
    time.sleep(5)
    fabric.call_api("rack-1", "vm/detach", {"rack": 1, "migration": True, **KEY})
    speaker.advertise_routes(route, communities=encode_mobility(10))
    require_condition(lambda: fabric.get_rack(MAC) == 920, "the host is imported")
    time.sleep(1)
    speaker.withdraw_routes(route)
    fabric.attach_vm(2, mac=MAC, ip=IP, migration=True)
    require_condition(lambda: fabric.get_rack(MAC, "reflector-2") == 2, "the VM is learned in rack 2")
    time.sleep(2)
    last_change = fabric.call_api("reflector-2", "changes", KEY)[0]
    run_command("nft delete table inet fault")
    time.sleep(5)
    changes = fabric.call_api("reflector-2", "changes", KEY)
    racks = sorted({change["rack"] for change in changes[:changes.index(last_change) + 1]})
    fabric.check_equal("racks on reflector-2 since the last move", racks, [2])


run_scenario(check_product)
