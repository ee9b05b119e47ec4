#!/usr/bin/env python3
"""'restart' upgrades a rack process with 1,500 prepared migrations, although both are often descheduled. --control stops neither."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import VNI, run_scenario
from release import install_binary, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, ["racks-1"])
    macs = [deployment.attach_vm(1, number, False) for number in range(1, 1501)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda mac: deployment.call_api("racks-1", "vm/prepare", {"rack": 1, "vni": VNI, "mac": mac, "to_rack": 2}), macs))
    deployment.wait_until_settled()
    install_binary(deployment, deployment.binary, "racks-1")
    restart = deployment.start_evpn("restart racks-1 -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    deadline = time.monotonic() + 8
    while not is_control and restart.poll() is None and time.monotonic() < deadline:
        if len(os.listdir(f"/proc/{restart.pid}/fd")) > 200:
            # The pause exceeds the 250 ms after which a full admin listener closes a connection.
            for signal_number, duration_s in ((signal.SIGSTOP, 0.27), (signal.SIGCONT, 0.1)):
                restart.send_signal(signal_number)
                deployment.processes["racks-1"].send_signal(signal_number)
                time.sleep(duration_s)
        time.sleep(0.01)
    print(restart.communicate(timeout=60)[0])
    deployment.check_equal("exit status of restart", restart.returncode, 0)


run_scenario(check_product)
