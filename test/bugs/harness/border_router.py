"""FRR as a border router that peers with two gateways."""
import subprocess

from harness.guests import Guest
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import FRRSwitch, build_underlay

L3_VNI = 5001
SOURCE_IPS = [f"198.51.100.{number}" for number in range(1, 25)]


def start_border_router(fabric):
    """Return FRR at 192.0.2.20 with L3_VNI instead of the tenant segment. It advertises a default route."""
    frr = FRRSwitch(fabric, 20)
    for command in (
        "ip link delete vxlan100", "ip link delete br100", *(f"ip address add {ip}/32 dev lo" for ip in SOURCE_IPS),
        "ip link add name br5001 up address 02:bb:00:00:00:20 type bridge",
        f"ip link add name vxlan5001 up master br5001 mtu 1500 type vxlan id {L3_VNI} local {frr.address} dstport 4789 nolearning",
    ):
        frr.run_command(command)
    require_condition(lambda: "router bgp" in frr.run_vtysh("show running-config bgpd"), "bgpd answers")
    frr.run_vtysh(f"configure terminal\nvni {L3_VNI}")
    frr.run_vtysh("configure terminal\nrouter bgp 65000\naddress-family l2vpn evpn\ndefault-originate ipv4")
    return frr


def count_working_flows(frr, ip):
    """Return how many of SOURCE_IPS get a reply to a ping of ip."""
    with frr.enter_namespace():
        pings = [subprocess.Popen(["ping", "-n", "-W", "1", "-c", "1", "-I", source, ip], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for source in SOURCE_IPS]
    return sum(ping.wait() == 0 for ping in pings)


def start_fabric_with_border_router(fabric):
    """Return FRR and a guest that it reaches."""
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [VNI, L3_VNI], "vteps": [{"address": "192.0.2.20", "rack": 900, "segments": [L3_VNI]}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = start_border_router(fabric)
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": VNI, "gateways": ["192.168.0.254/24"]})
    guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    guest.run_command("ip route add default via 192.168.0.254")
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    require_condition(lambda: count_working_flows(frr, guest.ip) == len(SOURCE_IPS), "FRR reaches the VM", 20)
    return frr, guest
