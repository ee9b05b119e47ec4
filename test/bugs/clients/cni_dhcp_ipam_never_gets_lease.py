#!/usr/bin/env python3
"""A12 and docs/integrations.md: 'ipam' is "any IPAM plug-in", and a guest can use a DHCP server anywhere in its tenant segment.

With the reference plug-in 'dhcp', every ADD fails after 20 s. addPort (plugins/evpn-cni/main.go) calls the IPAM before the attach,
while the host's end of the veth is down, so no request leaves the container.
--control runs ADD with 'static', and then gets a lease on the same port with the same server.
"""
import os
import subprocess

from harness.connectors import REFERENCE_PLUGIN_DIRECTORY, Container
from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    server = Guest(fabric, 10).attach_and_wait(2, managed=True)
    with server.enter_namespace():
        fabric.start_process("dnsmasq", ["dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--port=0", "--no-ping", "--leasefile-ro", "--interface=eth0",
                                         "--dhcp-range=192.168.0.100,192.168.0.120,1h"])
    socket_path = fabric.get_path("dhcp.sock")
    fabric.start_process("dhcp", [os.path.join(REFERENCE_PLUGIN_DIRECTORY, "dhcp"), "daemon", "-socketpath", socket_path])
    require_condition(lambda: os.path.exists(socket_path) and "DHCP, IP range" in fabric.read_log("dnsmasq"), "both DHCP daemons run")
    ipam = {"type": "dhcp", "daemonSocketPath": socket_path}
    container = Container(fabric, "first", 1, {"type": "static", "addresses": [{"address": "192.168.0.50/24"}]} if is_control else ipam)
    status, output = container.run_cni("ADD", allowAnyIP=True)
    fabric.check_true("ADD succeeds", status == 0, output)
    if is_control:
        environment = {"CNI_COMMAND": "ADD", "CNI_CONTAINERID": "first", "CNI_NETNS": container.get_namespace_path(), "CNI_IFNAME": "eth0", "CNI_PATH": REFERENCE_PLUGIN_DIRECTORY}
        configuration = f'{{"cniVersion": "1.0.0", "name": "blue", "type": "evpn-cni", "ipam": {{"type": "dhcp", "daemonSocketPath": "{socket_path}"}}}}'
        subprocess.run([os.path.join(REFERENCE_PLUGIN_DIRECTORY, "dhcp")], env=environment, input=configuration, text=True, check=True, capture_output=True, timeout=40)
    fabric.check_true("the server has given a lease", "DHCPACK" in fabric.read_log("dnsmasq"))


run_scenario(check_product)
