#!/usr/bin/env python3
"""A third party's withdrawal at a partitioned gateway does not delete the newer location in the fabric (B3, B4, C16).

reflector-1 is cut off from the fabric, but not from the speaker. A host moves from the speaker's VTEP to rack 1, and the speaker
withdraws its MAC/IP route and, 50 ms later, its MAC route. The guest answers no ARP for 5 s from the end of the partition.
--control withdraws both routes in one UPDATE.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition, run_command
from harness.thirdparty import apply_nftables, enable_vxlan, record_locations


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 2).attach_and_wait(2)
    guest, sessions = Guest(fabric, 1), [Speaker(20, reflector) for reflector in (1, 2)]
    routes = [encode_mac_route("192.0.2.20", guest.mac, guest.ip), encode_mac_route("192.0.2.20", guest.mac)]
    for speaker in sessions:
        speaker.advertise_flooding()
        speaker.advertise_routes(*routes)
    require_condition(lambda: fabric.get_rack(guest.mac, "switch-3") == 920, "the host is imported")
    time.sleep(2)
    apply_nftables("""table inet fault {
        chain input { type filter hook input priority 0
            ip saddr 127.0.0.1 ip daddr { 127.0.0.2, 127.0.1.0/24 } drop
            ip daddr 127.0.0.1 ip saddr { 127.0.0.2, 127.0.1.0/24 } drop; }
    }""")
    time.sleep(5)
    guest.attach_to(1, ip=guest.ip, managed=True)
    require_condition(lambda: fabric.get_rack(guest.mac, "switch-3") == 1, "the VM is learned in rack 1")
    for update in [routes] if is_control else [routes[:1], routes[1:]]:
        time.sleep(0.05)
        for speaker in sessions:
            speaker.withdraw_routes(*update)
    require_condition(lambda: fabric.call_api("rack-1", "vm/list")[0]["state"] == "durable", "the VM is durable")
    time.sleep(2)
    guest.run_command("ip link set eth0 arp off")
    run_command("nft delete table inet fault")
    locations = record_locations(fabric, guest.mac, "switch-3", 5)
    guest.run_command("ip link set eth0 arp on")
    locations += [(round(seconds + 5, 2), rack) for seconds, rack in record_locations(fabric, guest.mac, "switch-3", 10)]
    print("state:", fabric.call_api("rack-1", "vm/list")[0]["state"])
    fabric.check_true("the VM stays in rack 1 at switch-3", {rack for _, rack in locations} == {1}, f"(seconds, rack): {locations}")


run_scenario(check_product)
