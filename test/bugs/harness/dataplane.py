"""A fabric with many racks per process, TAP ports, numbered frames and packet filters."""

import collections
import contextlib
import socket
import struct
import threading
import time

from harness import system
from harness.fabric import Fabric
from harness.system import run_command
from harness.testbed import ASN, VNI

BROADCAST_MAC = b"\xff" * 6
ETHER_TYPE = 0x88B6
SO_RCVBUFFORCE = 33
Port = collections.namedtuple("Port", "name rack vni mac ip")


def require_condition(predicate, description, timeout=20.0):
    return system.require_condition(predicate, description, timeout)


def get_ip(name):
    """Return the loopback address of the node reflector-N, switch-N or rack-N."""
    role, number = name.split("-")
    return f"127.0.{['reflector', 'switch', 'rack'].index(role)}.{int(number) + 1}"


def get_emulated_mac(rack):
    """Return the MAC of the VM that Fabric.add_emulated_vm adds to rack."""
    return b"\x02\0\0\1" + rack.to_bytes(2, "big")


def list_switch_names(*numbers):
    return [f"switch-{number}" for number in numbers]


class DataPlaneFabric(Fabric):
    """The process rack-N may host many racks."""

    api_timeout = 20

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.rack_hosts, self.ports, self.packet_socket = {}, [], None
        # arrivals maps (port name, flow ID) to a list of (frame number, monotonic time).
        self.arrivals = collections.defaultdict(list)

    def create_namespace(self):
        super().create_namespace()
        with contextlib.suppress(FileNotFoundError), open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as file:
            file.write("1")

    def is_settled(self, name):
        return self.has_status(name, "serving", "settled")

    def build_configs(self, racks, reflector_count=1):
        """racks maps each rack ID to the numbers of its switches. Racks with the same switches share a process."""
        reflectors = [{"router_id": f"10.255.0.{n}", "address": get_ip(f"reflector-{n}") + ":1790"} for n in range(1, reflector_count + 1)]
        switches = {n: {"router_id": f"10.0.0.{n}", "address": get_ip(f"switch-{n}") + ":1800"} for members in racks.values() for n in members}
        switch_racks = {n: [rack for rack in racks if n in racks[rack]] for n in switches}
        for number, reflector in enumerate(reflectors, 1):
            self.configs[f"reflector-{number}"] = {
                "listen": reflector["address"], "router_id": reflector["router_id"], "asn": ASN, "data_dir": f"data-{number}",
                "mesh": [other for other in reflectors if other != reflector],
                "switches": [{**switches[n], "racks": switch_racks[n]} for n in switches]}
        hosts = {}
        for rack, members in racks.items():
            name = self.rack_hosts[rack] = hosts.setdefault(tuple(members), f"rack-{len(hosts) + 1}")
            config = self.configs.setdefault(name, {"listen": get_ip(name) + ":1900", "racks": []})
            config["racks"].append({"id": rack, "switches": [switches[n] for n in members]})
        for number, switch in switches.items():
            self.configs[f"switch-{number}"] = {
                "listen": switch["address"], "router_id": switch["router_id"], "asn": ASN, "reflectors": reflectors,
                "links": [{"rack": rack, "address": get_ip(self.rack_hosts[rack]) + ":1900"} for rack in switch_racks[number]]}

    def add_emulated_vm(self, rack, vni=VNI):
        """Add a managed VM without a device to the configuration of rack."""
        settings = next(entry for entry in self.configs[self.rack_hosts[rack]]["racks"] if entry["id"] == rack)
        settings.setdefault("vms", []).append(
            {"vni": vni, "mac": get_emulated_mac(rack).hex(":"), "ip": f"10.101.{rack >> 8}.{rack & 255}", "managed": True})

    def wait_until_settled(self):
        for name in self.processes:
            require_condition(lambda: self.is_settled(name), f"{name} is settled", 30)

    def start_nodes(self):
        for name in self.configs:
            self.start_node(name)
        self.wait_until_settled()

    def attach_ports(self, racks, vni=VNI, mtu=1390):
        """Attach one managed VM with a TAP device to each of racks, and return the ports once all are durable."""
        ports = []
        for rack in racks:
            index = len(self.ports) + len(ports) + 1
            ports.append(Port(f"vm{index}", rack, vni, b"\x02\0\0\0" + index.to_bytes(2, "big"), f"10.100.{index >> 8}.{index & 255}"))
        run_command("ip -batch -", "".join(
            f"tuntap add {port.name} mode tap\nlink set {port.name} address {port.mac.hex(':')} mtu {mtu} txqueuelen 5000 up\n" for port in ports))
        for port in ports:
            self.call_api(self.rack_hosts[port.rack], "vm/attach", {"rack": port.rack, "vni": vni, "tap": port.name, "ip": port.ip, "managed": True})
        for port in ports:
            result = self.call_api(self.rack_hosts[port.rack], "vm/wait", {"rack": port.rack, "vni": vni, "mac": port.mac.hex(":")})
            if result["state"] != "durable":
                raise RuntimeError(f"{port.name} is not durable: {result}")
        self.ports += ports
        if self.packet_socket is None:
            self.packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETHER_TYPE))
            self.packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
            threading.Thread(target=self.record_arrivals, daemon=True).start()
        return ports

    def record_arrivals(self):
        while True:
            frame, address = self.packet_socket.recvfrom(65535)
            flow, number = struct.unpack_from("!II", frame, 14)
            self.arrivals[address[0], flow].append((number, time.monotonic()))

    def send_frame(self, source, destination_mac, flow, number, size=60):
        frame = destination_mac + source.mac + struct.pack("!HII", ETHER_TYPE, flow, number)
        self.packet_socket.sendto(frame.ljust(size, b"\0"), (source.name, ETHER_TYPE))

    def list_received(self, port, flow):
        """Return the numbers of the frames of flow that port has received."""
        return [number for number, _ in self.arrivals[port.name, flow]]

    def drop_packets(self, first_names, second_names, table="faults", condition="", is_symmetric=True):
        """Drop the IP packets between two groups of nodes, at the receiver, so that the sender gets no error."""
        first, second = (", ".join(map(get_ip, names)) for names in (first_names, second_names))
        directions = [(first, second), (second, first)] if is_symmetric else [(first, second)]
        run_command("nft -f -", f"add table ip {table}\nadd chain ip {table} input {{ type filter hook input priority 0; }}\n" + "".join(
            f"add rule ip {table} input ip saddr {{ {source} }} ip daddr {{ {destination} }} {condition} drop\n" for source, destination in directions))

    def restore_packets(self, table="faults"):
        run_command(f"nft delete table ip {table}")


run_scenario = DataPlaneFabric.run_scenario
