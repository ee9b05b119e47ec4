#!/usr/bin/env python3
"""An idle guest is reachable again after its migration has failed behind the destination's RARP.

The calls are those of the libvirt hook, which has none for the resumed source. --control leaves out the RARP.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import Guest
from harness.system import wait_until

# The guest stays stopped until the probes of its former location have ended.
STOP_SECONDS = 6


def check_product(fabric, is_control):
    def get_source_state():
        return fabric.call_api("racks-1", "vm/list", {"rack": 1, "mac": source.mac})[0]["state"]

    fabric.build_inventory({1: [1], 2: [2], 3: [2]})
    fabric.start_fabric()
    source, destination, client = Guest(fabric, 10), Guest(fabric, 11, has_ipv4=False), Guest(fabric, 12)
    destination.mac = source.mac
    destination.run_command(f"ip link set eth0 address {source.mac}")

    def attach_port(guest, rack, **settings):
        device = {"tap": "eth0", "netns": guest.get_namespace_path()}
        fabric.call_api(f"racks-{rack}", "vm/attach", {"rack": rack, "vni": guest.vni, "mac": guest.mac, "managed": True, **device, **settings})

    attach_port(source, 1, ip=source.ip)
    attach_port(client, 3, ip=client.ip)
    # With a permanent entry, the source's kernel sends no ARP request of its own.
    source.run_command(f"ip neighbor replace {client.ip} lladdr {client.mac} dev eth0 nud permanent")
    require_condition(lambda: client.count_ping_replies(source.ip, 1) == 1, "the guest is reachable at its source")
    attach_port(destination, 2, ip=source.ip, inactive=True)
    if not is_control:
        source.run_command("tc qdisc replace dev eth0 root pfifo limit 0")
        destination.send_rarp()
        require_condition(lambda: get_source_state() == "superseded", "the RARP supersedes the source")
    fabric.call_api("racks-2", "vm/detach", {"rack": 2, "vni": source.vni, "mac": source.mac})
    if not is_control:
        require_condition(lambda: not fabric.get_rack(source.mac), "the detach withdraws the address")
        time.sleep(STOP_SECONDS)
        source.run_command("tc qdisc del dev eth0 root")
    fabric.check_equal("the guest answers within 5 s", bool(wait_until(lambda: client.count_ping_replies(source.ip, 1) == 1, 5)), True)


run_scenario(check_product)
