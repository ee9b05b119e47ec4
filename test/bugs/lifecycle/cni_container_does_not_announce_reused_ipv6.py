#!/usr/bin/env python3
"""A peer follows the IPv6 address of a container that CNI replaces, also with allowAnyIP (H17, A12).

The IPAM gives a new container, which has a random MAC, the addresses of a deleted one. Its IPv4 address is corrected at once. Nothing
announces its IPv6 address, so the peer sends to the deleted MAC until its own neighbor entry has expired.
--control omits allowAnyIP.
"""
import json
import os
import subprocess
import time

import harness
from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until
from harness.testbed import VNI
from harness.thirdparty import Namespace

IPV4_ADDRESS, IPV6_ADDRESS = "192.168.0.50", "fd00::50"
STATIC_IPAM = '#!/bin/sh\n[ "$CNI_COMMAND" != ADD ] || echo \'%s\'\n' % json.dumps(
    {"cniVersion": "1.0.0", "ips": [{"address": IPV4_ADDRESS + "/24"}, {"address": IPV6_ADDRESS + "/64"}]})


def get_plugin_path(fabric):
    """Return the evpn-cni beside the evpn binary, or else build that of this checkout."""
    path = os.path.join(os.path.dirname(fabric.binary), "evpn-cni")
    if not os.path.exists(path):
        checkout, path = os.path.join(os.path.dirname(os.path.realpath(harness.__file__)), "..", "..", ".."), fabric.get_path("evpn-cni")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", path, "./plugins/evpn-cni"], cwd=checkout, check=True)
    return path


def check_product(fabric, is_control):
    plugin_path = get_plugin_path(fabric)
    fabric.write_file("fixed", STATIC_IPAM)
    os.chmod(fabric.get_path("fixed"), 0o755)
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    peer = Guest(fabric, 1, has_ipv6=True).attach_and_wait(2, managed=True)
    peer.run_command("ip address add fd00::1/64 dev eth0 nodad")

    def run_cni(command, container_id, namespace):
        configuration = {"cniVersion": "1.0.0", "name": "blue", "type": "evpn-cni", "admin": fabric.get_socket_path("rack-1"), "rack": 1, "vni": VNI,
                         "allowAnyIP": not is_control, "ipam": {"type": "fixed"}}
        environment = {"CNI_COMMAND": command, "CNI_CONTAINERID": container_id, "CNI_NETNS": namespace.path, "CNI_IFNAME": "eth0", "CNI_PATH": fabric.directory}
        subprocess.run([plugin_path], input=json.dumps(configuration), env=environment, stdout=subprocess.DEVNULL, text=True, check=True)

    old_namespace, new_namespace = Namespace(fabric), Namespace(fabric)
    for namespace in (old_namespace, new_namespace):
        namespace.set_sysctl("ipv6/conf/default/disable_ipv6", 0)
    run_cni("ADD", "old", old_namespace)
    time.sleep(3)
    for ip in (IPV4_ADDRESS, IPV6_ADDRESS):
        require_condition(lambda: peer.count_ping_replies(ip) == 10, f"the first container answers at {ip}")
    run_cni("DEL", "old", old_namespace)
    run_cni("ADD", "new", new_namespace)
    added_at = time.monotonic()
    for ip in (IPV4_ADDRESS, IPV6_ADDRESS):
        wait_until(lambda: peer.count_ping_replies(ip, 1), 60)
        delay = time.monotonic() - added_at
        fabric.check_true(f"the new container answers at {ip} within 5 s", delay < 5, f"{delay:.1f} s")


run_scenario(check_product)
