"""A fabric whose nodes have handwritten configuration files."""

import contextlib
import json
import signal
import subprocess

from harness.system import require_condition, run_command, wait_until
from harness.testbed import ASN, VNI, Testbed


def format_mac(number):
    return "02:00:" + ":".join(f"{byte:02x}" for byte in number.to_bytes(4, "big"))


def format_ip(number):
    return "10." + ".".join(str(byte) for byte in number.to_bytes(3, "big"))


class Fabric(Testbed):
    """Nodes are named reflector-N, switch-N and rack-N, with N from 1. Each rack has its own process."""

    # status_errors are the exceptions that has_status treats as no answer.
    status_errors = (OSError,)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.configs = {}

    def get_socket_path(self, name):
        return self.get_path(name + ".sock")

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.stop_nodes(name, signal_number=signal_number)

    def build_configs(self, racks=None, reflector_count=1, gateway=None):
        """racks maps each rack ID to the numbers of its switches."""
        racks = racks or {}
        reflectors = [{"router_id": f"10.255.0.{n}", "address": f"127.0.0.{n}:1790"} for n in range(1, reflector_count + 1)]
        switches = {n: {"router_id": f"10.0.0.{n}", "address": f"127.0.1.{n}:1800"} for members in racks.values() for n in members}
        switch_racks = {n: [rack for rack in racks if n in racks[rack]] for n in switches}
        for number, reflector in enumerate(reflectors, 1):
            self.configs[f"reflector-{number}"] = {
                "listen": reflector["address"], "router_id": reflector["router_id"], "asn": ASN, "data_dir": f"data-{number}",
                "allow": ["127.0.3.0/24"], "mesh": [other for other in reflectors if other != reflector],
                "switches": [{**switches[n], "racks": switch_racks[n]} for n in switches], **({"gateway": gateway} if gateway else {}),
            }
        for number, switch in switches.items():
            self.configs[f"switch-{number}"] = {
                "listen": switch["address"], "router_id": switch["router_id"], "asn": ASN, "reflectors": reflectors,
                "links": [{"rack": rack, "address": f"127.0.2.{rack}:1900"} for rack in switch_racks[number]],
            }
        for rack, members in racks.items():
            self.configs[f"rack-{rack}"] = {"listen": f"127.0.2.{rack}:1900", "racks": [{"id": rack, "switches": [switches[n] for n in members]}]}

    def write_config(self, name):
        path = self.get_path(name + ".yaml")
        with open(path, "w") as file:
            json.dump({**self.configs[name], "admin": name + ".sock"}, file)
        return path

    def start_node(self, name):
        self.start_process(name, [self.binary, name.split("-")[0], "--config", self.write_config(name)])

    def has_status(self, name, *flags):
        if self.processes[name].poll() is not None:
            raise RuntimeError(f"{name} exited: {self.read_log(name)[-500:]}")
        with contextlib.suppress(*self.status_errors):
            status = self.get_status(name)
            return all(status[flag] for flag in flags)

    def wait_until_settled(self, *names):
        for name in names:
            require_condition(lambda: self.has_status(name, "serving", "settled"), f"{name} is settled", 20)

    def start_nodes(self):
        for name in self.configs:
            self.start_node(name)
        self.wait_until_settled(*self.configs)

    def get_status(self, name):
        return self.call_api(name, "status")

    def apply_config(self, name):
        result = self.call_api(name, "config", {"path": self.write_config(name), "apply": True})
        if result.get("refusal"):
            raise RuntimeError(f"{name} refused its configuration: {result}")

    def get_address(self, mac, name="reflector-1", vni=VNI):
        return self.call_api(name, "address", {"vni": vni, "mac": mac})

    def get_rack(self, mac, name="reflector-1", vni=VNI):
        """Return the rack ID of a live address, or None."""
        record = self.get_address(mac, name, vni)
        return record["rack"] if record and not record.get("withdrawn_at") else None

    def get_next_hops(self, name, rack):
        segments = self.call_api(name, "ethernet-segments", {"racks": [rack]}) or []
        return sorted(member["switch"] for segment in segments for member in segment["members"] if member["next_hop"])

    def attach_vm(self, rack, **settings):
        return self.call_api(f"rack-{rack}", "vm/attach", {"rack": rack, "vni": VNI, **settings})

    def list_vms(self, rack, **query):
        return self.call_api(f"rack-{rack}", "vm/list", {"rack": rack, **query})

    def get_vm_state(self, rack, mac, vni=VNI):
        """Return the state of the VM in rack, or None if rack does not host it."""
        return next((vm["state"] for vm in self.list_vms(rack, vni=vni, mac=mac)), None)

    def require_vm_state(self, rack, mac, state, vni=VNI):
        require_condition(lambda: self.get_vm_state(rack, mac, vni) == state, f"{mac} is {state} in rack {rack}")

    def build_vm_command(self, action, rack, mac, *arguments, to_rack=None, vni=VNI):
        command = [self.binary, "vm", action, "--admin", self.get_path(f"rack-{rack}.sock"), "--rack", str(rack), "--vni", str(vni)]
        if mac:
            command += ["--mac", mac]
        if to_rack:
            command += ["--to-rack", str(to_rack), "--to-admin", self.get_path(f"rack-{to_rack}.sock")]
        return command + list(arguments)

    def run_vm_command(self, *arguments, must_succeed=True, **options):
        """Run 'evpn vm' with the parameters of build_vm_command."""
        result = subprocess.run(self.build_vm_command(*arguments, **options), capture_output=True, text=True, timeout=40)
        if must_succeed and result.returncode != 0:
            raise RuntimeError(f"evpn vm {arguments[0]}: exit status {result.returncode}: {result.stderr.strip()}")
        return result

    def restart_node(self, name, signal_number=signal.SIGTERM):
        self.stop_node(name, signal_number)
        self.start_node(name)
        # A rack process with a failed VM is never settled.
        require_condition(lambda: self.has_status(name, "serving"), f"{name} is serving")
        wait_until(lambda: self.has_status(name, "settled"), 3)

    def detach_vm(self, rack, mac, **settings):
        return self.call_api(f"rack-{rack}", "vm/detach", {"rack": rack, "vni": VNI, "mac": mac, **settings})

    def attach_durable_vm(self, rack, number, vni=VNI, **settings):
        """Attach an emulated VM, wait for the state durable, and return its MAC."""
        mac = format_mac(number)
        self.attach_vm(rack, vni=vni, mac=mac, ip=format_ip(number), **settings)
        require_condition(lambda: self.get_vm_state(rack, mac, vni) == "durable", f"{mac} is durable in rack {rack}")
        return mac

    def update_configs(self, role, **settings):
        for name, config in self.configs.items():
            if name.startswith(role):
                config.update(settings)

    def get_ip(self, name):
        return self.configs[name]["listen"].split(":")[0]

    def set_drop_rules(self, matches):
        """Replace the packet filter of the private network namespace by one drop rule per nft match expression."""
        rules = "".join(f"{match} drop\n" for match in matches)
        script = f"table ip faults\ndelete table ip faults\ntable ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def create_silent_tap(self, name, mac):
        """Create a TAP device without IP addresses, which sends no frame."""
        run_command(f"ip tuntap add {name} mode tap")
        with open(f"/proc/sys/net/ipv6/conf/{name}/disable_ipv6", "w") as file:
            file.write("1")
        run_command(f"ip link set {name} address {mac} mtu 1390 up")

    def list_changes(self, mac, name="reflector-1", vni=VNI):
        """Return (sequence, rack, is_withdrawn) of each logged change of an address, oldest first."""
        changes = self.call_api(name, "changes", {"vni": vni, "mac": mac}) or []
        return [(int(change["sequence"]), change["rack"], bool(change.get("withdrawn_at"))) for change in reversed(changes)]


run_scenario = Fabric.run_scenario
