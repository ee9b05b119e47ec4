#!/usr/bin/env python3
"""O12: a drain that an operator makes while 'restart' has drained that switch stays until 'undrain'."""
import os
import signal

from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    # The script takes the part of the service manager, so the command waits for it.
    restart = deployment.start_evpn("restart leaf-1 -i inventory.yaml --exec true>requested")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: os.path.exists(deployment.get_path("requested")), "restart runs --exec")
    if not is_control:
        deployment.run_evpn("drain leaf-1 -i inventory.yaml", 0)
    deployment.stop_nodes("leaf-1", signal_number=signal.SIGTERM)
    deployment.start_nodes("leaf-1")
    print(restart.communicate(timeout=70)[0])
    if is_control:
        deployment.run_evpn("drain leaf-1 -i inventory.yaml", 0)
    deployment.check_equal("exit status of restart", restart.returncode, 0)
    deployment.check_equal("leaf-1 is drained", "drained" in deployment.list_reason_kinds("leaf-1"), True)


run_scenario(check_product)
