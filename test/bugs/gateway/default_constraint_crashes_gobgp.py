#!/usr/bin/env python3
"""A GoBGP client with RT constraint can delete a VRF (X4; docs/standard-speakers.md: RT constraint).

GoBGP 3.10 dereferences the route target of each RT constraint route then, and the reflector's default route has none.
--control deletes the VRF before the reflector starts.
"""
import json
import subprocess
import time

from harness.fabric import run_scenario
from harness.system import require_condition
from harness.testbed import ASN

API_PORT = 20031


def run_gobgp(arguments):
    return subprocess.run(["gobgp", "--port", str(API_PORT), *arguments.split()], capture_output=True, text=True)


def check_product(fabric, is_control):
    neighbor = {
        "config": {"neighbor-address": "127.0.0.1", "peer-as": ASN}, "timers": {"config": {"connect-retry": 1}},
        "transport": {"config": {"remote-port": 1790, "local-address": "127.0.3.31"}},
        "afi-safis": [{"config": {"afi-safi-name": family}} for family in ("l2vpn-evpn", "rtc")],
    }
    path = fabric.get_path("gobgpd.json")
    with open(path, "w") as file:
        json.dump({"global": {"config": {"as": ASN, "router-id": "192.0.2.31", "port": -1}}, "neighbors": [neighbor]}, file)
    fabric.start_process("gobgpd", ["gobgpd", "-t", "json", "-f", path, "--api-hosts", f"127.0.0.1:{API_PORT}", "--pprof-disable"])
    require_condition(lambda: "127.0.0.1" in run_gobgp("neighbor").stdout, "gobgpd has its configuration")
    run_gobgp(f"vrf add tenant rd 192.0.2.31:100 rt both {ASN}:100").check_returncode()
    if is_control:
        run_gobgp("vrf del tenant").check_returncode()
    fabric.build_configs()
    fabric.start_nodes()
    require_condition(lambda: "Establ" in run_gobgp("neighbor").stdout, "the session of gobgpd is established", 30)
    time.sleep(1)
    if not is_control:
        run_gobgp("vrf del tenant")
    time.sleep(1)
    panic_lines = [line for line in fabric.read_log("gobgpd").splitlines() if "panic" in line or "deleteRTCPaths" in line]
    fabric.check_true("gobgpd is running", fabric.processes["gobgpd"].poll() is None, panic_lines)


run_scenario(check_product)
