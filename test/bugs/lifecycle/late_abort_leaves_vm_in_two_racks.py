#!/usr/bin/env python3
"""H6, H12, B3: a managed VM without a device is in one rack after its destination has crashed during 'evpn vm migrate'.

The destination is killed after it has saved the VM. It restarts before the source has applied the abort, which a frozen disk
delays for that time. --control restarts the destination after the command has ended.
"""
import contextlib
import signal
import time

from harness.disk_faults import freeze_disk, mount_disk, read_vm_record, sample_racks
from harness.fabric import run_scenario
from harness.system import require_condition

MAC = "02:00:00:00:00:0a"


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("rack-1.data")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
        fabric.configs["rack-2"]["data_dir"] = "rack-2.data"
        fabric.start_nodes()
        fabric.attach_vm(1, mac=MAC, ip="192.168.0.10", managed=True)
        fabric.require_vm_state(1, MAC, "durable")
        # The attach waits for this switch, so the signal precedes its response.
        fabric.processes["switch-4"].send_signal(signal.SIGSTOP)
        fabric.start_process("command", fabric.build_vm_command("migrate", 1, MAC, to_rack=2))
        require_condition(lambda: read_vm_record(fabric.get_path("rack-2.data"), 2, MAC), "rack 2 has saved the VM")
        fabric.processes["rack-2"].send_signal(signal.SIGSTOP)
        fabric.processes["switch-4"].send_signal(signal.SIGCONT)
        with contextlib.nullcontext() if is_control else freeze_disk(directory):
            start_time = time.monotonic()
            fabric.stop_node("rack-2")
            time.sleep(0.1)
            if is_control:
                fabric.processes["command"].wait(20)
            fabric.start_node("rack-2")
            fabric.wait_until_settled("rack-2")
            print(f"rack 2 is settled {time.monotonic() - start_time:.2f} s after its crash")
        if fabric.processes["command"].wait(20) == 0:
            raise RuntimeError("the migration has ended before the crash")
        print(fabric.read_log("command"), end="")
        time.sleep(2)
        racks, states = sample_racks(fabric, MAC, 12), [fabric.get_vm_state(rack, MAC) for rack in (1, 2)]
        fabric.check_true("the address has one rack for 12 s", len(racks) == 1, racks)
        fabric.check_true("the VM is active in one rack", sum(state in ("pending", "durable") for state in states) == 1, states)


run_scenario(check_product)
