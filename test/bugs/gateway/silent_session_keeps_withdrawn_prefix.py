#!/usr/bin/env python3
"""A prefix that a border router withdraws leaves the switches, also if one of its two sessions has broken silently (R13, X14).

Two GoBGP border routers peer with both gateways. The first advertises 198.51.100.0/24, and the second a default route. The path between
the first and reflector-1 fails, and it then withdraws its prefix. The switches keep sending to it, by the record of reflector-1.
--control cuts no path.
"""
import json
import os
import subprocess
import time

from harness.fabric import run_scenario
from harness.guests import Guest, receive_all
from harness.speaker import describe_vtep
from harness.system import require_condition, run_command, wait_until
from harness.testbed import ASN, VNI
from harness.thirdparty import enable_vxlan, open_vtep_socket

L3_VNI = 5001
DATAGRAM_COUNT = 20


class BorderRouter:
    """gobgpd with default timers and a session to each of two reflectors, and the VXLAN socket of its VTEP at 192.0.2.NUMBER."""

    def __init__(self, fabric, number):
        self.number, self.address, self.socket = number, f"192.0.2.{number}", open_vtep_socket(number)
        self.command = f"gobgp --port {20000 + number}"
        neighbors = [{
            "config": {"neighbor-address": f"127.0.0.{reflector}", "peer-as": ASN}, "afi-safis": [{"config": {"afi-safi-name": "l2vpn-evpn"}}],
            "transport": {"config": {"remote-port": 1790, "local-address": f"127.0.3.{number}"}},
        } for reflector in (1, 2)]
        fabric.write_file(f"gobgpd-{number}.json", json.dumps({"global": {"config": {"as": ASN, "router-id": self.address, "port": -1}}, "neighbors": neighbors}))
        fabric.start_process(f"gobgpd-{number}", [
            "gobgpd", "-t", "json", "-f", fabric.get_path(f"gobgpd-{number}.json"), "--api-hosts", f"127.0.0.1:{20000 + number}", "--pprof-disable"])

    def count_sessions(self):
        return subprocess.run([*self.command.split(), "neighbor"], capture_output=True, text=True).stdout.count("Establ")

    def change_prefix(self, action, prefix):
        run_command(f"{self.command} global rib -a evpn {action} prefix {prefix} gw 0.0.0.0 etag 0 label {L3_VNI} rd {self.address}:{L3_VNI} "
                    f"rt {ASN}:{L3_VNI} encap vxlan router-mac 02:bb:00:00:00:{self.number:02x} nexthop {self.address}")


def count_deliveries(sender, routers):
    """Return how many of DATAGRAM_COUNT datagrams to 198.51.100.7 each of routers gets."""
    token = os.urandom(16)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(token, ("198.51.100.7", 9000))
        time.sleep(0.01)
    return [sum(token in datagram for datagram in receive_all(router.socket, 0.2)) for router in routers]


def check_product(fabric, is_control):
    vteps = [describe_vtep(number, segments=[L3_VNI]) for number in (21, 22)]
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [VNI, L3_VNI], "vteps": vteps})
    enable_vxlan(fabric)
    fabric.start_nodes()
    routers = [BorderRouter(fabric, number) for number in (21, 22)]
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": VNI, "gateways": ["192.168.0.254/24"]})
    guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    guest.run_command("ip route add default via 192.168.0.254")
    sender = guest.open_udp_socket()
    require_condition(lambda: all(router.count_sessions() == 2 for router in routers), "each border router has two sessions", 40)
    routers[0].change_prefix("add", "198.51.100.0/24")
    routers[1].change_prefix("add", "0.0.0.0/0")
    require_condition(lambda: count_deliveries(sender, routers) == [DATAGRAM_COUNT, 0], "the first border router gets the datagrams")
    # A route of its own keeps the first VTEP reachable after the withdrawal.
    routers[0].change_prefix("add", "203.0.113.0/24")
    time.sleep(1)
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.3.21 ip daddr 127.0.0.1", "ip saddr 127.0.0.1 ip daddr 127.0.3.21"])
    routers[0].change_prefix("del", "198.51.100.0/24")
    wait_until(lambda: count_deliveries(sender, routers) == [0, DATAGRAM_COUNT], 30)
    print("external routes of switch-1:", fabric.call_api("switch-1", "routes", {"type": "external"}))
    fabric.check_equal("datagrams at the first and the second border router, 30 s after the withdrawal", count_deliveries(sender, routers), [0, DATAGRAM_COUNT])


run_scenario(check_product)
