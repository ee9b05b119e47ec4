#!/usr/bin/env python3
"""H6, B3: a managed VM stays only in its source if the example agent gets no response to an attach that has taken effect.

A proxy of the destination's admin socket drops each response to /v1/vm/attach. --control drops those requests instead.
"""
import os
import socket
import subprocess
import time

from harness.fabric import run_scenario
from harness.system import start_thread
from harness.testbed import VNI

AGENT_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../examples/hypervisor-agent.sh")
MAC = "02:00:00:00:00:0a"


def forward_requests(listener, socket_path, is_control):
    while True:
        with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
            request = b""
            while not request.endswith(b"}") and (data := client.recv(65535)):
                request += data
            is_attach = b"/v1/vm/attach" in request
            if is_attach and is_control:
                continue
            server.connect(socket_path)
            server.sendall(request)
            response = server.recv(65535)
            if not is_attach:
                client.sendall(response)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.10", managed=True)
    fabric.require_vm_state(1, MAC, "durable")
    listener, proxy_path = socket.socket(socket.AF_UNIX), fabric.get_path("proxy.sock")
    listener.bind(proxy_path)
    listener.listen()
    start_thread(lambda: forward_requests(listener, fabric.get_path("rack-2.sock"), is_control))
    result = subprocess.run([AGENT_PATH, "migrate", fabric.get_path("rack-1.sock"), "1", str(VNI), MAC, proxy_path, "2"], timeout=20)
    fabric.check_equal("exit status of the agent", result.returncode, 1)
    time.sleep(5)
    fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, MAC) for rack in (1, 2)], ["durable", None])
    fabric.check_equal("rack of the VM", fabric.get_rack(MAC), 1)


run_scenario(check_product)
