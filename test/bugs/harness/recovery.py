"""A fabric with partitions and lost disks, and an observer of the answers of its nodes."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from harness.fabric import Fabric
from harness.system import require_condition, run_command, wait_until
from harness.testbed import VNI, StatusError

MAC, IP = "02:00:00:00:02:01", "192.168.0.201"
SECOND_MAC, SECOND_IP = "02:00:00:00:03:09", "192.168.0.9"
REMOTE_MAC, REMOTE_IP = "02:00:00:00:03:08", "192.168.0.8"
REFLECTORS = ["reflector-1", "reflector-2"]
NO_ANSWER = "no answer"
# Seconds to wait for a node while a source is absent. Expiry is not a failure.
ABSENCE_TIMEOUT = 10
CONVERGENCE_TIMEOUT = 15


class RecoveryFabric(Fabric):
    status_errors = (OSError, StatusError)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.rule_names = set()

    def build_configs(self, racks, reflector_count=1, switch_settings=None, reflector_settings=None):
        """racks maps each rack ID to the numbers of its switches. No standard speaker is allowed."""
        super().build_configs(racks, reflector_count)
        for number in range(1, reflector_count + 1):
            del self.configs[f"reflector-{number}"]["allow"]
            self.configs[f"reflector-{number}"].update(reflector_settings or {})
        for number in {number for members in racks.values() for number in members}:
            self.configs[f"switch-{number}"].update(switch_settings or {})

    def get_state(self, rack, mac):
        return self.call_vm(rack, "list", mac)[0]["state"]

    def run_cli(self, *arguments):
        return subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=30)

    def record_racks(self, mac, name, duration):
        """Return (seconds, rack) for each change of get_rack(mac, name) within duration seconds."""
        changes, start = [], time.monotonic()
        while (elapsed := time.monotonic() - start) < duration:
            rack = self.get_rack(mac, name)
            if not changes or changes[-1][1] != rack:
                changes.append((round(elapsed, 3), rack))
            time.sleep(0.001)
        return changes

    def try_apply_config(self, name):
        """Return whether the node name accepted its configuration."""
        with contextlib.suppress(StatusError):
            return not self.call_api(name, "config", {"path": self.write_config(name), "apply": True}).get("refusal")
        return False

    def call_vm(self, rack, operation, mac, **settings):
        return self.call_api(f"rack-{rack}", "vm/" + operation, {"rack": rack, "vni": VNI, "mac": mac, **settings})

    def wait_until_durable(self, rack, mac, **settings):
        if (state := self.call_vm(rack, "wait", mac, timeout_s=8, **settings)["state"]) != "durable":
            raise RuntimeError(f"{mac} is {state} in rack {rack}, expected durable")

    def drop_packets(self, rule_name, left, right):
        """Drop every packet between the nodes of left and those of right, until restore_packets(rule_name)."""
        def format_set(names):
            subnets = {"reflector": 0, "switch": 1, "rack": 2}
            return "{" + ", ".join(f"127.0.{subnets[name.split('-')[0]]}.{name.split('-')[1]}" for name in names) + "}"
        left, right = format_set(left), format_set(right)
        self.rule_names.add(rule_name)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip {rule_name} {{
            chain input {{
                type filter hook input priority 0;
                ip saddr {left} ip daddr {right} drop
                ip saddr {right} ip daddr {left} drop
            }}
        }}""")

    def restore_packets(self, rule_name):
        self.rule_names.remove(rule_name)
        run_command(f"nft delete table ip {rule_name}")

    def copy_disk(self, number):
        """Keep a crash-consistent copy of the data directory of a reflector."""
        process = self.processes[f"reflector-{number}"]
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        shutil.copytree(self.get_path(f"data-{number}"), self.get_path(f"copy-{number}"))
        process.send_signal(signal.SIGCONT)

    def replace_disk(self, number):
        """Give a stopped reflector the result of copy_disk, or an empty disk if there is none."""
        shutil.rmtree(self.get_path(f"data-{number}"))
        with contextlib.suppress(FileNotFoundError):
            os.rename(self.get_path(f"copy-{number}"), self.get_path(f"data-{number}"))

    def start_default_topology(self, retention="10m", importing_racks=(3,), **switch_settings):
        """Rack N has only switch N, for N from 1 to 4. Each of importing_racks has a VM in VNI."""
        self.build_configs({n: [n] for n in (1, 2, 3, 4)}, 2, switch_settings, {"tombstone_retention": retention})
        self.start_nodes()
        for rack in importing_racks:
            self.attach_durably(rack, f"02:00:00:00:03:0{rack}", f"192.168.0.{rack}", managed=True)

    def attach_durably(self, rack, mac=MAC, ip=IP, **settings):
        self.attach_vm(rack, mac=mac, ip=ip, **settings)
        self.wait_until_durable(rack, mac)

    def try_attach_vm(self, rack, mac=MAC, ip=IP, **settings):
        """Return whether rack accepted the managed VM."""
        with contextlib.suppress(StatusError):
            self.attach_vm(rack, mac=mac, ip=ip, managed=True, **settings)
            return True
        return False

    def wait_for_acknowledgement(self, rack, mac=MAC):
        """Return whether mac became durable in rack within 8 s."""
        with contextlib.suppress(StatusError):
            return self.call_vm(rack, "wait", mac, timeout_s=8)["state"] == "durable"
        return False

    def wait_for_serving(self, *names):
        """Return whether every node of names served within ABSENCE_TIMEOUT."""
        return wait_until(lambda: all(self.has_status(name, "serving") for name in names), ABSENCE_TIMEOUT)

    def require_rack(self, name, rack):
        observer = Observer(self, name, rack)
        require_condition(lambda: observer.read_answer(name) == rack, f"{name} has rack {rack}")

    def migrate_vm(self, source, target, **settings):
        self.attach_vm(**{**self.call_vm(source, "detach", MAC, migration=True), "rack": target, **settings})
        self.wait_until_durable(target, MAC)

    def start_without_waiting(self, *names):
        for name in names:
            self.start_node(name)

    def stop_reflectors(self, keeps_disks):
        self.stop_nodes(*REFLECTORS)
        for number in () if keeps_disks else (1, 2):
            self.replace_disk(number)

    def miss_collection(self):
        """Delete the VM and collect its tombstone while switch-3 has no reflector."""
        self.start_default_topology("1s", importing_racks=(2, 3))
        self.attach_durably(1, managed=True)
        self.require_rack("switch-3", 1)
        self.drop_packets("sessions", ["switch-3"], REFLECTORS)
        time.sleep(1)
        self.call_vm(1, "detach", MAC)
        require_condition(lambda: all(self.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-1", "switch-2"]),
                          f"collection of the tombstone of {MAC}", 20)

    def end_faults(self):
        """Delete every packet filter and start every stopped node."""
        for rule_name in list(self.rule_names):
            self.restore_packets(rule_name)
        self.start_without_waiting(*[name for name in self.configs if name not in self.processes])


run_scenario = RecoveryFabric.run_scenario


def build_static_vms(vm_count, is_managed):
    return [{"vni": VNI, "mac": f"02:00:00:01:{n >> 8:02x}:{n & 255:02x}", "ip": f"10.1.{n >> 8}.{n & 255}", "managed": is_managed(n)}
            for n in range(1, vm_count + 1)]


def read_rack(fabric, name):
    return fabric.get_rack(MAC, name)


def read_rack_after_join(fabric, name):
    """A missing MAC is an answer only once the node has REMOTE_MAC, which only the result of its join supplies."""
    has_joined = fabric.get_rack(REMOTE_MAC, name) is not None
    rack = fabric.get_rack(MAC, name)
    # The second read of REMOTE_MAC detects a node that has just left the tenant segment.
    return NO_ANSWER if rack is None and not (has_joined and fabric.get_rack(REMOTE_MAC, name)) else rack


class Observer:
    """Polls the node name. Each answer other than expected is a failure; NO_ANSWER is accepted until check_convergence.

    NO_ANSWER is a connection error, an HTTP error status or, if requires_serving, a status that is not serving.
    """

    def __init__(self, fabric, name, expected, read_value=read_rack, requires_serving=True):
        self.fabric, self.name, self.expected = fabric, name, expected
        self.read_value, self.requires_serving = read_value, requires_serving
        self.start, self.last_answer, self.wrong_count = time.monotonic(), NO_ANSWER, 0
        # Answers that are also accepted until the first expected answer.
        self.initial_answers = []

    def read_answer(self, name):
        was_serving = self.fabric.has_status(name, "serving")
        with contextlib.suppress(OSError, StatusError):
            value = self.read_value(self.fabric, name)
            if not self.requires_serving or was_serving and self.fabric.has_status(name, "serving"):
                return value
        return NO_ANSWER

    def check_answer(self):
        answer, elapsed = self.read_answer(self.name), time.monotonic() - self.start
        if answer == self.expected:
            self.initial_answers = []
        elif answer != NO_ANSWER and answer not in self.initial_answers:
            self.wrong_count += 1
            if self.wrong_count == 1:
                self.fabric.check_true(f"answer of {self.name} at {elapsed:.3f} s", False, f"expected {self.expected}, got {answer}")
        if answer != self.last_answer:
            print(f"     {elapsed:.3f} s: {self.name}: {answer}", flush=True)
        self.last_answer = answer
        return answer

    def poll_answers(self, duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self.check_answer()
            time.sleep(0.002)

    def poll_recovery(self, duration):
        """Poll until the first answer or ABSENCE_TIMEOUT, and then for duration seconds."""
        wait_until(lambda: self.check_answer() != NO_ANSWER, ABSENCE_TIMEOUT, 0.002)
        self.poll_answers(duration)

    def check_convergence(self, retry_request=None):
        """End every fault. Within CONVERGENCE_TIMEOUT, every node must serve, and name and the reflectors must answer expected."""
        self.fabric.end_faults()
        start, answers, not_serving = time.monotonic(), {}, []

        def has_converged():
            if retry_request:
                retry_request()
            answers.update({name: self.read_answer(name) for name in REFLECTORS}, **{self.name: self.check_answer()})
            not_serving[:] = [name for name in self.fabric.configs if not self.fabric.has_status(name, "serving")]
            return not not_serving and all(answer == self.expected for answer in answers.values())

        is_converged = wait_until(has_converged, CONVERGENCE_TIMEOUT, 0.002)
        self.fabric.check_true(f"convergence {time.monotonic() - start:.1f} s after the last fault", is_converged,
                               f"expected {self.expected}, got {answers}, not serving: {not_serving}")
        if is_converged:
            self.poll_answers(3)
            has_answer = wait_until(lambda: self.check_answer() != NO_ANSWER, start + CONVERGENCE_TIMEOUT - time.monotonic())
            self.fabric.check_true(f"{self.name} still answers", has_answer, f"got {self.last_answer}")
        self.fabric.check_true(f"wrong answers of {self.name}", self.wrong_count == 0, f"expected 0, got {self.wrong_count}")
