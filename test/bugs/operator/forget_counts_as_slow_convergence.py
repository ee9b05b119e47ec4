#!/usr/bin/env python3
"""O32, O33: 'forget' of a live managed VM adds no false sample to evpn_address_convergence_seconds. --control forgets an unmanaged VM."""
import contextlib
import time
import urllib.request

from harness.deployment import require_condition, run_scenario

METRIC = "evpn_address_convergence_seconds"


def fetch_metrics():
    """Return an empty dictionary if the server does not answer."""
    with contextlib.suppress(OSError), urllib.request.urlopen("http://127.0.0.1:8179/metrics") as response:
        return dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines() if not line.startswith("#"))
    return {}


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    deployment.attach_vm(2, 2)
    mac = deployment.attach_vm(1, 1, managed=not is_control)
    time.sleep(5)
    deployment.run_evpn(f"forget {mac} -i inventory.yaml", 0)
    require_condition(lambda: all(deployment.get_rack(mac, name) == 1 for name in deployment.list_nodes("switches")), "the VM is learned again", 0.5)
    time.sleep(2)
    server = deployment.start_evpn("web -i inventory.yaml")
    deployment.cleanups.callback(server.kill)
    metrics = require_condition(fetch_metrics, "evpn web answers")
    sample_count, fast_count = int(metrics[METRIC + "_count"]), int(metrics[METRIC + '_bucket{le="1"}'])
    deployment.check_equal(f"samples above 1 s, of {sample_count}", sample_count - fast_count, 0)


run_scenario(check_product)
