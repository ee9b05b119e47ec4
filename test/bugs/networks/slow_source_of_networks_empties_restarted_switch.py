#!/usr/bin/env python3
"""P4, R3: a network stays known after a restart, and a settled switch has it.

A reflector restarts with an empty disk. The first peer to connect is a switch on a slow path. Another switch of that reflector
restarts, reports that it is settled, lists no network, and routes nothing, although two nodes with fast paths have the table.

Cause: advanceLoad (internal/reflector/networkload.go) held every other comparison for as long as the source took, while the reflector
served. A held switch with an empty table awaited nothing, so hasNetworks (internal/edge/feeds/networks.go) was true.
--control has no slow path.
"""
import shutil
import time

from harness.fabric import format_mac, run_scenario
from harness.limits import attach_routed_guest, call_in_parallel
from harness.system import require_condition, run_command, wait_until

VM_COUNT, PREFIXES_PER_VM, RATE = 230, 1000, "256kbit"


def attach_router(fabric, number):
    first = number * PREFIXES_PER_VM
    fabric.attach_vm(2, vni=102, mac=format_mac(0x10000 + number), ip=f"10.0.2.{20 + number}", managed=True,
                     prefixes=[f"{20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24" for index in range(first, first + PREFIXES_PER_VM)])


def count_prefixes(fabric, name):
    return fabric.get_status(name)["detail"].get("routing", {}).get("prefixes", 0)


def limit_stream_rate(source_ip, destination_ip):
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command(f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}")
    run_command("tc qdisc add dev lo parent 1:1 pfifo limit 4")
    run_command(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {source_ip} match ip dst {destination_ip} match ip protocol 6 0xff flowid 1:1")


def check_product(fabric, is_control):
    run_command("ip link set lo mtu 1500 gso_max_size 1500")
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, reflector_count=2)
    fabric.configs["switch-1"]["reflectors"] = fabric.configs["switch-1"]["reflectors"][:1]
    del fabric.configs["reflector-2"]["switches"][0]
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": 50001})
    for vni in 101, 102:
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": vni, "gateways": [f"10.0.{vni % 100}.1/24"]})
    client, server = attach_routed_guest(fabric, 11, 1, 101), attach_routed_guest(fabric, 12, 2, 102)
    call_in_parallel(lambda number: attach_router(fabric, number), range(VM_COUNT), 8)
    require_condition(lambda: count_prefixes(fabric, "switch-3") == VM_COUNT * PREFIXES_PER_VM, "switch-3 has every prefix", 60)
    require_condition(lambda: client.count_ping_replies(server.ip, 1), "the guests reach each other")
    fabric.stop_node("reflector-1")
    fabric.stop_node("switch-1")
    shutil.rmtree(fabric.get_path("data-1"))
    if not is_control:
        limit_stream_rate(fabric.get_ip("switch-3"), fabric.get_ip("reflector-1"))
    fabric.set_drop_rules(["ip saddr {127.0.0.2, 127.0.1.2} ip daddr 127.0.0.1 ip protocol tcp"])
    fabric.start_node("reflector-1")
    require_condition(lambda: fabric.has_status("reflector-1") and count_prefixes(fabric, "reflector-1"), "reflector-1 has heard from switch-3", 20)
    fabric.set_drop_rules([])
    require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves", 40)
    time.sleep(1)
    fabric.start_node("switch-1")
    fabric.wait_until_settled("switch-1")
    fabric.check_equal("networks of the settled switch", [network["name"] for network in fabric.call_api("switch-1", "networks") or []], ["blue"])
    start = time.monotonic()
    is_routed = wait_until(lambda: client.count_ping_replies(server.ip, 1), 10)
    fabric.check_true("the settled switch routes within 10 s", is_routed, f"{time.monotonic() - start:.1f} s")


run_scenario(check_product)
