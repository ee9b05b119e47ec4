#!/usr/bin/env python3
"""A gateway whose path to the speakers fails silently does not undo what the other gateway imports (X14, B3, B4).

Two FRR switches with default BGP timers peer with two gateways. BGP between reflector-1 and both is then dropped.
One host moves from the first switch to the second, and one new host starts. --control drops nothing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, record_locations, send_gratuitous_arp

OLD_RACK, NEW_RACK = 920, 921


def check_product(fabric, is_control):
    vteps = [{"address": "192.0.2.20", "rack": OLD_RACK}, {"address": "192.0.2.21", "rack": NEW_RACK}]
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": vteps})
    build_underlay(fabric)
    fabric.start_nodes()
    source, destination = FRRSwitch(fabric, 20, timers=None), FRRSwitch(fabric, 21, timers=None)
    guest, moving_host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(source, 3)
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 2, f"{name} has the routes of both switches", 20)
    send_gratuitous_arp(moving_host)
    require_condition(lambda: fabric.get_rack(moving_host.mac, "switch-1") == OLD_RACK, "the host is imported")
    time.sleep(3)
    if not is_control:
        apply_nftables("""table inet fault {
            chain input { type filter hook input priority 0; ip saddr 192.0.2.16/28 ip daddr 192.0.2.1 tcp dport 1790 drop; }
            chain output { type filter hook output priority 0; ip daddr 192.0.2.16/28 ip saddr 192.0.2.1 tcp sport 1790 drop; }
        }""")
    moved_host, new_host = BridgedHost(destination, 3), BridgedHost(destination, 4)
    moving_host.run_command("ip address flush dev eth0")
    for host in (moved_host, new_host):
        send_gratuitous_arp(host)
    for host in (moved_host, new_host):
        require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == NEW_RACK, f"{host.mac} is in rack {NEW_RACK}")
    print("record after the move:", fabric.get_address(moved_host.mac, "switch-1"))
    moving_host.run_command("ip link del eth0")
    flows = [Flow(guest, host) for host in (moved_host, new_host)]
    with ThreadPoolExecutor() as executor:
        histories = list(executor.map(lambda host: record_locations(fabric, host.mac, "switch-1", 10), (moved_host, new_host)))
    for description, flow, locations in zip(("moved host", "new host"), flows, histories):
        lost_count = flow.stop_sending()[0]
        fabric.check_true(f"the {description} stays in rack {NEW_RACK} at switch-1", [rack for _, rack in locations] == [NEW_RACK],
                          f"{lost_count} of {len(flow.send_times)} datagrams lost, (seconds, rack): {locations}")


run_scenario(check_product)
