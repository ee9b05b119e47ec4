#!/usr/bin/env python3
"""O14: 'restart --exec' does not stop a rack process whose own certificate has expired. --control has a valid certificate."""
import time

from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.install_nodes(*deployment.list_nodes())
    deployment.run_evpn(f"cert --dir pki --rack-process 127.0.12.1 --validity {'1h' if is_control else '12s'}", 0)
    expiry_time = time.monotonic() + 13
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    time.sleep(max(0, expiry_time - time.monotonic()))
    old_process = deployment.processes["racks-1"]
    deployment.write_file("stop.sh", f"kill {old_process.pid}\n")
    restart = deployment.start_evpn("restart racks-1 --admin run --exec sh<stop.sh --settle-timeout 8s")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: old_process.poll() is not None or restart.poll() is not None, "racks-1 or the command exits")
    if old_process.poll() is not None:
        # A service manager starts the new process.
        deployment.start_nodes("racks-1")
    print(restart.communicate(timeout=60)[0], deployment.read_file("racks-1.log"))
    deployment.check_equal("racks-1 serves", deployment.get_status("racks-1").get("serving"), True)
    deployment.check_equal("exit status of restart", restart.returncode, 0 if is_control else 1)


run_scenario(check_product)
