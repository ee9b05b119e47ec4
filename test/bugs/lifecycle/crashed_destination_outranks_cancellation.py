#!/usr/bin/env python3
"""B3, H7: a cancellation outranks a destination whose process has crashed during the activation.

The destination's process is killed as soon as it has committed the VM's record for the first time in /v1/vm/activate. An attempt
in which it has saved the revision too is repeated with another VM. --control kills it after the call has returned.
"""
import os
import select
import subprocess
import time

from harness.disk_faults import read_vm_record
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import call_libc, require_condition

IN_MODIFY = 0x2


def kill_during_activation(fabric, mac, is_control):
    """Kill rack-2, and return whether the record of the VM with mac has a revision."""
    directory = fabric.get_path("rack-2.data")
    descriptor = call_libc("inotify_init1", os.O_CLOEXEC)
    call_libc("inotify_add_watch", descriptor, os.path.join(directory, "vms-2.log").encode(), IN_MODIFY)
    # On one CPU, the inotify event preempts a process with SCHED_IDLE at once.
    cpus = os.sched_getaffinity(0)
    for thread in os.listdir(f"/proc/{fabric.processes['rack-2'].pid}/task"):
        os.sched_setaffinity(int(thread), {min(cpus)})
        os.sched_setscheduler(int(thread), os.SCHED_IDLE, os.sched_param(0))
    os.sched_setaffinity(0, {min(cpus)})
    command = subprocess.Popen(fabric.build_vm_command("activate", 2, mac), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not select.select([descriptor], [], [], 10)[0]:
        raise RuntimeError(f"timeout after 10 s: a change is committed in {directory}")
    if is_control:
        command.wait()
    fabric.stop_node("rack-2")
    command.wait()
    os.close(descriptor)
    os.sched_setaffinity(0, cpus)
    return "revision" in read_vm_record(directory, 2, mac)


def start_destination(fabric):
    fabric.start_node("rack-2")
    require_condition(lambda: fabric.has_status("rack-2", "serving"), "rack-2 is serving")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.configs["rack-2"]["data_dir"] = "rack-2.data"
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    for number in range(20, 40):
        if "rack-2" not in fabric.processes:
            start_destination(fabric)
        source, destination = (InterfaceGuest(fabric, number, f"{role}{number}") for role in ("source", "target"))
        source.attach_to(1, managed=True)
        fabric.require_vm_state(1, source.mac, "durable")
        fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
        has_revision = kill_during_activation(fabric, source.mac, is_control)
        print(f"the record of {source.mac} has a revision: {has_revision}")
        if is_control or not has_revision:
            break
    time.sleep(1)
    fabric.run_vm_command("activate", 1, source.mac)
    fabric.require_vm_state(1, source.mac, "durable")
    time.sleep(1)
    start_destination(fabric)
    time.sleep(2)
    fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, source.mac) for rack in (1, 2)], ["durable", "superseded"])
    fabric.run_vm_command("detach", 2, source.mac)
    time.sleep(3)
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
