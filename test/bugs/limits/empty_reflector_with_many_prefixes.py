#!/usr/bin/env python3
"""A reflector that restarts with an empty disk must not get the whole table of prefixes from every switch. In the control it keeps its disk."""

import shutil
import time

from harness.fabric import format_mac, run_scenario
from harness.limits import call_in_parallel, count_log_lines, get_parameter, measure_stalls, read_anonymous_mb, read_cpu_seconds
from harness.system import require_condition, wait_until

SWITCH_COUNT, VM_COUNT, PREFIXES_PER_VM = get_parameter("SWITCH_COUNT", 20), get_parameter("VM_COUNT", 300), get_parameter("PREFIXES_PER_VM", 1000)
RACK_COUNT, LOG_TEXTS = 10, ("link down", "session suspended", "session closed")


def attach_vm(fabric, number):
    first = number * PREFIXES_PER_VM
    fabric.attach_vm(1 + number % RACK_COUNT, vni=102, mac=format_mac(0x10000 + number), ip=f"10.{1 + (number >> 15)}.{number >> 7 & 255}.{2 + number % 128}", managed=True,
                     prefixes=[f"{20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24" for index in range(first, first + PREFIXES_PER_VM)])


def read_received_mb():
    with open("/proc/net/dev") as file:
        return next(int(line.split()[1]) for line in file if line.strip().startswith("lo:")) / 2**20


def run_test(fabric, is_control):
    fabric.api_timeout, group_size = 60, SWITCH_COUNT // RACK_COUNT
    racks = {rack: [(rack - 1) * group_size + number for number in range(1, group_size + 1)] for rack in range(1, RACK_COUNT + 1)}
    fabric.build_configs(racks, reflector_count=2)
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": 50001})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": 102, "gateways": ["10.0.0.1/8"]})
    start, received_mb = time.monotonic(), read_received_mb()
    call_in_parallel(lambda number: attach_vm(fabric, number), range(VM_COUNT), 16)
    require_condition(lambda: fabric.get_status("switch-1")["detail"]["routing"]["prefixes"] == VM_COUNT * PREFIXES_PER_VM, "switch-1 has every prefix", 100)
    print(f"loaded in {time.monotonic() - start:.1f} s with {read_received_mb() - received_mb:.0f} MB of traffic; MB:", {name: read_anonymous_mb(fabric, name) for name in ("switch-1", "reflector-1")})
    time.sleep(3)
    fabric.stop_node("reflector-1")
    if not is_control:
        shutil.rmtree(fabric.get_path("data-1"))
    time.sleep(1)
    earlier_counts, start, received_mb, peak_mb = {text: count_log_lines(fabric, text) for text in LOG_TEXTS}, time.monotonic(), read_received_mb(), 0
    with measure_stalls(fabric, "reflector-1", "reflector-2", "switch-1") as stalls:
        fabric.start_node("reflector-1")
        wait_until(lambda: fabric.has_status("reflector-1", "serving", "settled"), 60, 0.1)
        settled_s = time.monotonic() - start
        for _ in range(50):
            peak_mb = max(peak_mb, read_anonymous_mb(fabric, "reflector-1"))
            time.sleep(0.1)
    counts = {text: count_log_lines(fabric, text) - count for text, count in earlier_counts.items()}
    print(f"settled after {settled_s:.1f} s, {read_received_mb() - received_mb:.0f} MB of traffic, {read_cpu_seconds(fabric, 'reflector-1'):.1f} s of CPU time, {peak_mb} MB; stalls {stalls}")
    fabric.check_true("the restart causes less than 20 MB of traffic", read_received_mb() - received_mb < 20)
    fabric.check_equal("log lines", counts, dict.fromkeys(counts, 0))


run_scenario(run_test)
