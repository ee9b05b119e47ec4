#!/usr/bin/env python3
"""C30, C31: one switch that receives no UDP does not stop the recovery of other nodes beyond the bound of its exclusion.

A packet filter drops the datagrams to switch-4. Its TCP and its outbound datagrams work. reflector-2, reflector-1 and
switch-3 then restart in turn. --control drops its datagrams in both directions.
"""
import time

from harness.recovery import run_scenario
from harness.system import run_command, wait_until

# Seconds. docs/protocol.md bounds an exclusion by 32.5 s.
RECOVERY_TIMEOUT = 45


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3, 4))
    run_command("nft add table ip datagrams")
    run_command("nft add chain ip datagrams input { type filter hook input priority 0 ; }")
    for field in ("daddr", "saddr") if is_control else ("daddr",):
        run_command(f"nft add rule ip datagrams input ip {field} 127.0.1.4 ip protocol udp drop")
    time.sleep(2)

    for name in ("reflector-2", "reflector-1", "switch-3"):
        fabric.stop_node(name)
        fabric.start_node(name)
        start = time.monotonic()
        is_serving = wait_until(lambda: fabric.has_status(name, "serving"), RECOVERY_TIMEOUT, 0.1)
        fabric.check_true(f"{name} serves after its restart", is_serving,
                          f"serving={is_serving} after {time.monotonic() - start:.1f} s, reasons: {fabric.get_status(name).get('reasons')}")
        time.sleep(1)


run_scenario(check_scenario)
