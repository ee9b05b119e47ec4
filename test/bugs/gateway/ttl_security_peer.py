#!/usr/bin/env python3
"""FRR with 'ttl-security hops 1' (RFC 5082) establishes a session with a directly connected reflector.

With --control, FRR has no such setting.
"""
import json

from harness.fabric import run_scenario
from harness.system import wait_until
from harness.thirdparty import FRRSwitch, build_underlay


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    build_underlay(fabric)
    fabric.start_nodes()
    settings = "neighbor 192.0.2.1 remote-as 65000" + ("" if is_control else "\n neighbor 192.0.2.1 ttl-security hops 1")
    switch = FRRSwitch(fabric, 20, router_settings=settings)

    def get_state():
        return json.loads(switch.run_vtysh("show bgp neighbors 192.0.2.1 json") or "{}").get("192.0.2.1", {}).get("bgpState")

    wait_until(lambda: get_state() == "Established", 10, 0.2)
    drop_count = switch.run_command("nstat --ignore --noupdate --zeros TcpExtTCPMinTTLDrop").split()[-2]
    fabric.check_true("FRR's session after 10 s", get_state() == "Established", f"state {get_state()}, {drop_count} segments dropped for their TTL")


run_scenario(check_product)
