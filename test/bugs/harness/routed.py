"""Guests of a Deployment whose tenant segments are subnets of a network."""

from harness.guests import Guest, InterfaceGuest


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
