"""Guests of a Deployment whose tenant segments are subnets of a network."""

from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, run_command


def add_network(fabric, name, l3_vni, subnet_vnis, flags=""):
    """Create the network name. Subnet VNI has the gateway 10.0.N.1/24, where N is VNI modulo 100."""
    fabric.run_evpn(f"network create {name} --vni {l3_vni} -i inventory.yaml", 0, True)
    for vni in subnet_vnis:
        fabric.run_evpn(f"network add-subnet {name} --vni {vni} --gateway 10.0.{vni % 100}.1/24 {flags} -i inventory.yaml", 0, True)


def list_subnet_vnis(fabric, name):
    """Return the VNIs of each network's subnets on the node name, by the network's name."""
    return {network["name"]: [subnet["vni"] for subnet in network.get("subnets") or []] for network in fabric.call_api(name, "networks") or []}


def attach_guest(fabric, number, rack, vni, interface=None, should_wait=True, **settings):
    """Return a managed guest, durable if should_wait, with the IP 10.0.N.number and a default route. interface selects a veth pair instead of a TAP device."""
    guest = InterfaceGuest(fabric, number, interface, has_ipv4=False, vni=vni) if interface else Guest(fabric, number, has_ipv4=False, vni=vni)
    guest.ip, guest.rack = f"10.0.{vni % 100}.{number}", rack
    guest.run_command(f"ip address add {guest.ip}/24 dev eth0")
    guest.run_command(f"ip route add default via 10.0.{vni % 100}.1")
    guest.run_command("ip link set lo up")
    device = {"interface": interface} if interface else {"tap": "eth0", "netns": guest.get_namespace_path()}
    key = {"rack": rack, "vni": vni, "mac": guest.mac}
    fabric.call_api(f"racks-{rack}", "vm/attach", {**key, "ip": guest.ip, "managed": True, **device, **settings})
    state = fabric.call_api(f"racks-{rack}", "vm/wait", key)["state"] if should_wait else None
    if should_wait and state != "durable":
        raise RuntimeError(f"VM {guest.mac} is {state}, expected durable")
    return guest


def count_datagrams(sender, receiver):
    """Return how many of 20 datagrams of the guest sender arrive at the guest receiver."""
    with sender.open_udp_socket() as source, receiver.open_udp_socket(9000) as destination:
        for _ in range(20):
            source.sendto(b"payload", (receiver.ip, 9000))
        return len(receive_all(destination, 1))


def check_removal_precedes_reuse(fabric, server, number):
    """Repeat the removal of subnet 102 from blue until it succeeds, then start a later tenant's guest number there, and check both directions."""
    command = "network remove-subnet blue --vni 102 --node rr-1 -i inventory.yaml"
    if fabric.run_evpn(command)[0] != 0:
        fabric.check_equal("exit status of the repeated removal", fabric.run_evpn(command)[0], 1)
        run_command("nft flush ruleset")
        require_condition(lambda: fabric.run_evpn(command)[0] == 0, "the removal succeeds after the heal", 30)
    later = attach_guest(fabric, number, 1, 102, should_wait=False)
    later.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    fabric.check_equal("datagrams from the later tenant to blue, and back", [count_datagrams(later, server), count_datagrams(server, later)], [0, 0])
