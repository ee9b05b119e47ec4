#!/usr/bin/env python3
"""'evpn web' accepts the token that an editor shows in --token-file, or refuses the file at its start (docs/security.md).

The files have a UTF-8 byte order mark, or are UTF-16. --control writes ASCII with LF and with CRLF.
"""
import contextlib
import http.client
import pathlib

from harness.fabric import run_scenario
from harness.system import require_condition

TOKEN = "c2FtcGxlLXRva2VuLW9mLTI0LWJ5dGVz"


def request_metrics(port):
    """Return the HTTP status, or None if the port is closed."""
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=5)) as connection:
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + TOKEN})
        return connection.getresponse().status


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()
    formats = [("ascii", "\n"), ("ascii", "\r\n")] if is_control else [("utf-8-sig", "\r\n"), ("utf-16", "\r\n")]
    for port, (encoding, line_end) in enumerate(formats, 8179):
        name, path = f"web-{port}", fabric.get_path(f"token-{port}")
        pathlib.Path(path).write_bytes((TOKEN + line_end).encode(encoding))
        fabric.start_process(name, [fabric.binary, "web", "--listen", f"127.0.0.1:{port}", "--token-file", path, "--admin", fabric.get_path("reflector-1.sock")])
        result = require_condition(lambda: fabric.processes[name].poll() or request_metrics(port), f"{name} exits or answers")
        is_refused = result == 2 and path in fabric.read_log(name) and not is_control
        fabric.check_true(f"a token file in {encoding} works or is refused", result == 200 or is_refused, f"status {result}")


run_scenario(check_product)
