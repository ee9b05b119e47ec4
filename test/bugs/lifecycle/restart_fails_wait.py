#!/usr/bin/env python3
"""H10, H23: 'evpn vm wait' exits 0 once the VM is durable, or 1 at its timeout, also across 'evpn restart' of the rack process.

--control restarts nothing.
"""
import subprocess
import time

from harness.fabric import run_scenario

ARRIVING_MAC, ABSENT_MAC = "02:00:00:00:00:0a", "02:00:00:00:00:0b"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    waits = {}
    for number, (mac, timeout) in enumerate(((ARRIVING_MAC, "30s"), (ABSENT_MAC, "5s"))):
        fabric.run_vm_command("attach", 1, mac, "--ip", f"192.168.0.{10 + number}", "--managed", "--inactive")
        waits[mac] = subprocess.Popen(fabric.build_vm_command("wait", 1, mac, "--timeout", timeout))
    time.sleep(2)
    if not is_control:
        subprocess.run([fabric.binary, "restart", "rack-1", "--admin", fabric.directory], check=True)
    fabric.run_vm_command("activate", 1, ARRIVING_MAC)
    fabric.check_equal("exit status of the wait for the activated VM", waits[ARRIVING_MAC].wait(40), 0)
    fabric.check_equal("exit status of the wait for the inactive VM", waits[ABSENT_MAC].wait(40), 1)


run_scenario(check_product)
