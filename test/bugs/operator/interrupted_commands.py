#!/usr/bin/env python3
"""O6, O10, O14, O20: a command gets a signal, or a node is killed under it, at a random time. The fabric forwards, and a second run completes it."""
import os
import random
import signal
import time

from harness.deployment import describe_rack_process, describe_switch, require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest

SEED = int(os.environ.get("SEED", 1))
FAULTS = signal.SIGINT, signal.SIGKILL, "rr-1", "leaf-2"


class Trial:
    def __init__(self, deployment, is_control):
        self.deployment, self.is_control, self.random = deployment, is_control, random.Random(SEED)
        deployment.build_inventory({1: [1, 2], 2: [3, 4]})
        deployment.start_fabric()
        self.receiver, self.sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
        require_condition(lambda: self.sender.can_reach(self.receiver), "the guest in rack 1 receives")

    def check_forwarding(self, description):
        self.deployment.check_true(f"the guests reach each other {description}", wait_until(
            lambda: self.sender.can_reach(self.receiver) and self.receiver.can_reach(self.sender), 3))

    def interrupt_command(self, command, fault, duration):
        """Inject fault within duration seconds of the start of command, and check the fabric afterwards."""
        deployment, delay = self.deployment, self.random.uniform(0, duration)
        print(f"--- {command}: {fault!r} after {delay:.3f} s")
        process = deployment.start_evpn(command + " -i inventory.yaml")
        time.sleep(delay)
        if self.is_control:
            pass
        elif isinstance(fault, str):
            deployment.stop_nodes(fault)
            time.sleep(0.3)
            deployment.start_nodes(fault)
        else:
            process.send_signal(fault)
        print(process.communicate(timeout=60)[0], end="")
        self.check_forwarding(f"after {fault!r} during '{command}'")
        require_condition(lambda: all(map(deployment.get_status, deployment.processes)), "every node answers")
        # A node that has missed a change may serve only after the second run.
        wait_until(lambda: all(deployment.get_status(name).get("serving") for name in deployment.processes), 10)

    def repeat_command(self, command):
        self.deployment.check_equal(f"exit status of a further '{command}'", self.deployment.run_evpn(command + " -i inventory.yaml")[0], 0)

    def check_complete(self):
        self.repeat_command("deploy ready --settled --timeout 20s")
        self.repeat_command("config diff")
        self.check_forwarding("at the end")

    def run_drain(self, fault):
        self.interrupt_command("drain leaf-2", fault, 0.6)
        self.repeat_command("drain leaf-2")
        self.repeat_command("undrain leaf-2")

    def run_restart(self, fault):
        command = "restart rr-1 leaf-1 leaf-2 --settle-timeout 10s"
        self.interrupt_command(command, fault, 4)
        self.repeat_command(command)

    def run_apply(self, fault):
        """Move a link to or from leaf-2. The second run either continues, or applies the earlier inventory."""
        rack = self.deployment.inventory["rack_processes"][0]["racks"][0]
        for switches, duration in (["leaf-1", "leaf-3"], 0.9), (["leaf-1", "leaf-2"], 0):
            rack["switches"] = switches
            self.deployment.write_inventory()
            if duration:
                self.interrupt_command("config apply --settle-timeout 10s", fault, duration)
            if not duration or self.random.random() < 0.5:
                self.repeat_command("config apply")

    def run_retire(self, fault):
        deployment = self.deployment
        deployment.inventory["switches"].append(describe_switch(5))
        deployment.inventory["rack_processes"].append(describe_rack_process(3, [2, 5]))
        deployment.write_inventory()
        deployment.install_nodes("leaf-5", "racks-3")
        deployment.start_nodes("leaf-5", "racks-3")
        require_condition(lambda: deployment.run_evpn("config apply -i inventory.yaml", is_quiet=True)[0] == 0, "rack 3 is added")
        deployment.wait_until_settled()
        mac = deployment.attach_vm(3, self.random.randrange(1000, 10**6))
        deployment.stop_nodes("leaf-5", "racks-3")
        command = "retire leaf-5 racks-3 --settle-timeout 10s"
        require_condition(lambda: deployment.run_evpn(command + " --dry-run -i inventory.yaml", is_quiet=True)[0] == 0, "the nodes can be retired")
        self.interrupt_command(command, fault, 0.25)
        self.repeat_command(command if "leaf-5" in deployment.read_file("inventory.yaml") else "config apply")
        del deployment.inventory["switches"][-1], deployment.inventory["rack_processes"][-1]
        for name in "rr-1", "rr-2", "leaf-1":
            deployment.check_true(f"{name} has no address or link of rack 3", wait_until(
                lambda: deployment.get_rack(mac, name) is None and not deployment.call_api(name, "ethernet-segments", {"racks": [3]})))


def check_product(deployment, is_control):
    trial = Trial(deployment, is_control)
    for run_command in trial.run_drain, trial.run_restart, trial.run_apply, trial.run_retire:
        for fault in FAULTS[:1] if is_control else FAULTS:
            run_command(fault)
            trial.check_complete()
            if deployment.failures:
                return


run_scenario(check_product)
