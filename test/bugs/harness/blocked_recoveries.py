"""Recoveries that wait for an absent or unreachable node."""
import signal
import time

from harness.system import require_condition, wait_until

RESTART_TIMEOUT_SECONDS = 12
# The longest bound on the wait for one source is 32.5 s.
RECOVERY_TIMEOUT_SECONDS = 40


def check_restart(fabric, name):
    fabric.stop_node(name, signal.SIGTERM)
    fabric.start_node(name)
    start = time.monotonic()
    is_serving = wait_until(lambda: fabric.has_status(name, "serving"), RESTART_TIMEOUT_SECONDS, 0.05)
    fabric.check_true(f"{name} serves after its restart", is_serving,
                      f"serving={bool(is_serving)} after {time.monotonic() - start:.1f} s, reasons={fabric.get_status(name).get('reasons')}")


def check_serving(fabric, name):
    start = time.monotonic()
    is_serving = wait_until(lambda: fabric.has_status(name, "serving"), RECOVERY_TIMEOUT_SECONDS, 0.05)
    awaited = [reason["peer"] for reason in fabric.get_status(name).get("reasons") or [] if reason["kind"] == "source_awaited"]
    fabric.check_true(f"{name} serves", is_serving, f"serving={bool(is_serving)} after {time.monotonic() - start:.1f} s, awaited: {awaited}")


def start_fabric(fabric, absent_names):
    """Start every node but absent_names, attach a VM, and wait until it is older than tombstone_retention."""
    fabric.build_configs({1: [1, 2], 2: [2, 3]}, 3, None, {"tombstone_retention": "2s"})
    names = [name for name in fabric.configs if name not in absent_names]
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve", 15)
    fabric.attach_durably(1, managed=True)
    time.sleep(7)
