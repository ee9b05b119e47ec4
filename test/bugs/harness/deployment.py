"""A fabric that is rendered from an inventory."""

import contextlib
import glob
import json
import os
import shutil
import subprocess

from harness import system
from harness.fabric import format_mac
from harness.testbed import VNI, Testbed

ROLES = {"rr": "reflector", "leaf": "switch", "racks": "rack"}


def require_condition(predicate, description, timeout=15.0):
    return system.require_condition(predicate, description, timeout)


def format_ip(number):
    return "10." + ".".join(str(byte) for byte in (number + 0x10000).to_bytes(3, "big"))


def describe_reflector(number, **settings):
    return {"name": f"rr-{number}", "router_id": f"10.255.0.{number}", "listen": f"127.0.10.{number}:1790", "site": 0, **settings}


def describe_switch(number, **settings):
    return {"name": f"leaf-{number}", "router_id": f"10.0.0.{number}", "listen": f"127.0.11.{number}:1800", "site": 0, **settings}


def describe_rack_process(number, switch_numbers, **settings):
    rack = {"id": number, "switches": [f"leaf-{n}" for n in switch_numbers], **settings}
    return {"name": f"racks-{number}", "listen": f"127.0.12.{number}:1900", "racks": [rack]}


class Deployment(Testbed):
    """Nodes are named rr-N, leaf-N and racks-N. By default the process racks-N hosts rack N."""

    api_timeout = 20

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.inventory = {}

    def get_socket_path(self, name):
        return self.get_path("run", name, "admin.sock")

    def start_nodes(self, *names, binary=None):
        for name in names:
            os.makedirs(self.get_path("run", name), exist_ok=True)
            self.start_process(name, [binary or self.binary, ROLES[name.split("-")[0]], "--config", self.get_path("etc", name + ".yaml")])

    def build_inventory(self, racks, reflector_count=2, **settings):
        """racks maps each rack ID to the numbers of its switches."""
        self.inventory = {
            "asn": 65000, "tls_directory": self.get_path("pki"), "config_directory": self.get_path("etc"),
            "runtime_directory": self.get_path("run"), "state_directory": self.get_path("state"), **settings,
            "reflectors": [describe_reflector(n) for n in range(1, reflector_count + 1)],
            "switches": [describe_switch(n) for n in sorted({n for members in racks.values() for n in members})],
            "rack_processes": [describe_rack_process(rack, members) for rack, members in racks.items()],
        }
        self.write_inventory()

    def write_inventory(self):
        lines = []
        for key, value in self.inventory.items():
            lines += [f"{key}:"] + [f"  - {json.dumps(entry)}" for entry in value] if isinstance(value, list) else [f"{key}: {json.dumps(value)}"]
        self.write_file("inventory.yaml", "\n".join(lines) + "\n")

    def write_large_inventory(self, name, server_count):
        """Write the inventory with server_count further servers, 40 for each further pair of switches. None of them runs."""
        def format_listen(first_byte, index):
            return f"127.{first_byte + (index >> 16)}.{index >> 8 & 255}.{index & 255}:9400"

        switches = "".join(f"  - {{name: tor-{index}, router_id: 10.1.{index >> 8}.{index & 255}, listen: '{format_listen(70, index)}', site: {index % 48}}}\n"
                           for index in range(-(-server_count // 40) * 2))
        servers = "".join(f"  - name: server-{index}\n    listen: {format_listen(80, index)}\n    racks:\n"
                          f"      - {{id: {index + 100}, switches: [tor-{index // 40 * 2}, tor-{index // 40 * 2 + 1}]}}\n" for index in range(server_count))
        self.write_file(name, self.read_file("inventory.yaml").replace("\nrack_processes:\n", f"\n{switches}rack_processes:\n{servers}"))

    def list_nodes(self, *keys):
        return [entry["name"] for key in keys or ("reflectors", "switches", "rack_processes") for entry in self.inventory[key]]

    def start_evpn(self, arguments, binary=None):
        environment = {**os.environ, "EVPN_CERTIFICATE": self.get_path("pki", "operator-alice.pem")}
        return subprocess.Popen([binary or self.binary, *arguments.split()], cwd=self.directory, env=environment,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def run_evpn(self, arguments, expected_status=None, is_quiet=False, binary=None):
        """Return the exit status and the output of one command."""
        process = self.start_evpn(arguments, binary)
        try:
            output = process.communicate(timeout=200)[0]
        finally:
            process.kill()
        if not is_quiet:
            print(f"$ evpn {arguments}\n{output}[exit {process.returncode}]", flush=True)
        if expected_status not in (None, process.returncode):
            raise RuntimeError(f"evpn {arguments}: exit {process.returncode}, expected {expected_status}: {output}")
        return process.returncode, output

    def install_nodes(self, *names):
        """Issue the missing certificates, render the inventory, and install the files of names."""
        user_flags = "" if os.path.exists(self.get_path("pki", "operator-alice.pem")) else " --operator alice"
        self.run_evpn("cert --dir pki -i inventory.yaml" + user_flags, 0, True)
        self.run_evpn("deploy render inventory.yaml --output rendered", 0, True)
        self.copy_rendered_files(*names)

    def copy_rendered_files(self, *names):
        os.makedirs(self.get_path("etc"), exist_ok=True)
        for name in names:
            shutil.copy(glob.glob(self.get_path("rendered", "*", name + ".yaml"))[0], self.get_path("etc"))

    def delete_reflector_stores(self):
        for path in glob.glob(self.get_path("state", "rr-*")):
            shutil.rmtree(path)

    def wait_until_settled(self):
        self.run_evpn("deploy ready --settled -i inventory.yaml --timeout 30s", 0, True)

    def start_fabric(self):
        self.install_nodes(*self.list_nodes())
        self.start_nodes(*self.list_nodes())
        self.wait_until_settled()

    def get_status(self, name):
        """Return an empty dictionary if the node does not answer."""
        with contextlib.suppress(OSError, RuntimeError):
            return self.call_api(name, "status")
        return {}

    def list_reason_kinds(self, name):
        return sorted({reason["kind"] for reason in self.get_status(name).get("reasons") or []})

    def get_rack(self, mac, name="rr-1", vni=VNI):
        """Return the rack ID of a live address, or None."""
        record = self.call_api(name, "address", {"vni": vni, "mac": mac})
        return record["rack"] if record and not record.get("withdrawn_at") else None

    def get_locations(self, name):
        """Return the rack ID of each live address by (VNI, MAC)."""
        records = self.call_api(name, "addresses", {"limit": 100000}) or []
        return {(record["vni"], record["mac"]): record["rack"] for record in records if not record.get("withdrawn_at")}

    def attach_vm(self, rack, number, should_wait=True, **settings):
        """Attach a VM without a device, and return its MAC once it is durable."""
        request = {"rack": rack, "vni": VNI, "mac": format_mac(number), "ip": format_ip(number), "managed": True, **settings}
        self.call_api(f"racks-{rack}", "vm/attach", request)
        if should_wait:
            state = self.call_api(f"racks-{rack}", "vm/wait", {key: request[key] for key in ("rack", "vni", "mac")})["state"]
            if state != "durable":
                raise RuntimeError(f"VM {request['mac']} is {state}, expected durable")
        return request["mac"]

    def detach_vm(self, rack, mac, vni=VNI, **settings):
        return self.call_api(f"racks-{rack}", "vm/detach", {"rack": rack, "vni": vni, "mac": mac, **settings})

    def migrate_vm(self, mac, source_rack, target_rack, vni=VNI):
        self.run_evpn(f"vm migrate -i inventory.yaml --vni {vni} --mac {mac} --rack {source_rack} --to-rack {target_rack}", 0, True)

    def get_host(self, name):
        entries = self.inventory["reflectors"] + self.inventory["switches"] + self.inventory["rack_processes"]
        return next(entry["listen"].split(":")[0] for entry in entries if entry["name"] == name)

    def partition_nodes(self, left_names, right_names):
        """Drop every packet between the two groups. The operator still reaches both."""
        left, right = (",".join(map(self.get_host, names)) for names in (left_names, right_names))
        rules = "\n".join(f"ip saddr {{{source}}} ip daddr {{{target}}} drop" for source, target in ((left, right), (right, left)))
        table = f"table ip partition {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def isolate_nodes(self, names):
        """Drop every packet between names and any other address, that of the operator included."""
        hosts = "{" + ",".join(map(self.get_host, names)) + "}"
        rules = f"ip saddr {hosts} ip daddr != {hosts} drop\nip daddr {hosts} ip saddr != {hosts} drop"
        table = f"table ip partition {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def wait_for_closed_sessions(self, switch_number):
        router_id = describe_switch(switch_number)["router_id"]
        require_condition(lambda: all(peer["state"] == "connecting" for name in self.list_nodes("reflectors")
                                      for peer in self.call_api(name, "peers") if peer["router_id"] == router_id),
                          f"the sessions of leaf-{switch_number} are closed", 25)


run_scenario = Deployment.run_scenario
