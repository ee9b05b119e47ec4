"""Deletions that only cut-off switches know."""
import time

from harness.recovery import IP, MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC
from harness.system import require_condition

RETENTION_SECONDS, ADDRESS_TIMEOUT_SECONDS = 3, 4
# Rack N has switch N, which imports the VNI 100 + N. Rack 1 has the deleted VMs.
OBSERVING_RACKS = range(2, 10)
SWITCHES = [f"switch-{number}" for number in (1, *OBSERVING_RACKS)]


def list_live_vnis(fabric, name=None):
    """Return the VNIs in which the node name, or else the switch that imports each, has MAC."""
    return [100 + rack for rack in OBSERVING_RACKS if fabric.get_rack(MAC, name or f"switch-{rack}", 100 + rack)]


def isolate_tombstones(fabric):
    """Delete one VM per tenant segment without reflector-2. Then cut off the switches, and stop reflector-1 and the VMs' rack."""
    fabric.build_configs({number: [number] for number in (1, *OBSERVING_RACKS)}, 2, {"address_timeout": f"{ADDRESS_TIMEOUT_SECONDS}s"},
                         {"tombstone_retention": f"{RETENTION_SECONDS}s"})
    fabric.start_nodes()
    for rack in OBSERVING_RACKS:
        for location, mac, ip in (rack, REMOTE_MAC, REMOTE_IP), (1, MAC, IP):
            fabric.attach_vm(location, vni=100 + rack, mac=mac, ip=ip, managed=True)
            fabric.wait_until_durable(location, mac, vni=100 + rack)
    time.sleep(2 * RETENTION_SECONDS)
    fabric.drop_packets("mesh", ["reflector-2"], ["reflector-1", *SWITCHES])
    for rack in OBSERVING_RACKS:
        fabric.call_vm(1, "detach", MAC, vni=100 + rack)
    require_condition(lambda: not list_live_vnis(fabric) and not list_live_vnis(fabric, "reflector-1"), "the switches have the deletions")
    time.sleep(1)

    fabric.drop_packets("sessions", SWITCHES, REFLECTORS)
    fabric.stop_nodes("reflector-1", "rack-1", "switch-1")
