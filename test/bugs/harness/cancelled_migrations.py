"""A migration whose source resumes the VM."""
from harness.recovery import IP, MAC

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def return_to_source_in_partition(fabric):
    """Activate the VM in rack 2 behind a partition, and then again in rack 1."""
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence="10")
    fabric.attach_vm(2, mac=MAC, ip=IP, managed=True, inactive=True, sequence="11")
    fabric.call_vm(1, "prepare", MAC, to_rack=2)
    fabric.drop_packets("sites", *SITES)
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    fabric.call_vm(2, "detach", MAC, migration=True)
    fabric.call_vm(1, "activate", MAC)
    fabric.wait_until_durable(1, MAC)
