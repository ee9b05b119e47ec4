#!/usr/bin/env python3
"""The admin API must answer 400 to invalid JSON and to a body over 64 KiB, and change nothing."""

import contextlib
import http.client
import socket
import time

from harness.fabric import run_scenario
from harness.system import require_condition

MAC = "02:00:00:00:00:01"


def run_test(fabric, is_control):
    def post_body(path, body):
        with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(10)
            connection.sock.connect(fabric.get_path("rack-1.sock"))
            connection.request("POST", path, body)
            return connection.getresponse().status

    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.1", managed=True)
    require_condition(lambda: fabric.get_rack(MAC) == 1, "the VM is learned")
    expected_status, extra_brace, padding = (200, "", "") if is_control else (400, "}", " " * 70_000)
    body = f'{{"rack": 1, "vni": 100, "mac": "{MAC}"{extra_brace}, "migration": true}}'
    fabric.check_equal(f"status of /v1/vm/detach with {body}", post_body("/v1/vm/detach", body), expected_status)
    time.sleep(0.5)
    fabric.check_equal("rack of the address afterwards", fabric.get_rack(MAC), 1)
    fabric.check_equal(f"status of a body of {2 + len(padding)} bytes", post_body("/v1/status", "{}" + padding), expected_status)


run_scenario(run_test)
