#!/usr/bin/env python3
"""`evpn watch --list` prints each durable VM, and no query is answered from an incomplete table, while one of three reflectors
quarantines a tenant segment (A6, A2).

Reflector.CheckComplete (internal/reflector/inspect.go) and selectReflector (client/watch.go) ignore a quarantine. So a watcher
may select that reflector, reports no problem, and gets no address of that tenant segment.

--control attaches the VM while no reflector crashes on it.
"""
import contextlib
import time

from harness.quarantine import POISON_VNI, run_scenario
from harness.system import require_condition
from harness.testbed import StatusError

REFLECTORS, WATCHER_COUNT = ["reflector-1", "reflector-2", "reflector-3"], 16


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, len(REFLECTORS))
    if not is_control:
        fabric.enable_poison("reflector-1")
    fabric.start_nodes()
    mac = fabric.attach_numbered_vm(1, 1, POISON_VNI)
    if not is_control:
        fabric.restart_until_quarantined("reflector-1")
    require_condition(lambda: fabric.get_vm_state(1, mac, POISON_VNI) == "durable", f"{mac} is durable", 30)
    time.sleep(3)

    flags = [word for name in REFLECTORS for word in ("--admin", fabric.get_socket_path(name))]
    names = [f"watcher-{number}" for number in range(WATCHER_COUNT)]
    for name in names:
        fabric.start_process(name, [fabric.binary, "watch", "--list", *flags])
        time.sleep(0.1)
    time.sleep(8)
    incomplete_names = [name for name in names if mac not in fabric.read_log(name)]
    if incomplete_names:
        print(f"output of {incomplete_names[0]}: {fabric.read_log(incomplete_names[0])!r}")
    fabric.check_equal(f"watchers, of {WATCHER_COUNT}, that have not listed {mac}", len(incomplete_names), 0)
    # An error is no wrong answer.
    with contextlib.suppress(StatusError):
        fabric.check_equal(f"rack of {mac} on reflector-1", fabric.get_rack(mac, "reflector-1", POISON_VNI), 1)


run_scenario(check_product)
