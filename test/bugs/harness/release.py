"""Fabrics that start with the previous release, whose binary the environment variable EVPN_RELEASE names."""
import os
import signal

from harness.system import wait_until
from harness.testbed import VNI


def get_release():
    if "EVPN_RELEASE" not in os.environ:
        raise RuntimeError("EVPN_RELEASE is not set: expected the path of the binary of 0e3c786, as test/bugs/run provides")
    return os.path.abspath(os.environ["EVPN_RELEASE"])


def install_binary(deployment, binary, *names):
    """Each node has a path of its own, as on separate machines. Its next restart executes binary."""
    os.makedirs(deployment.get_path("bin"), exist_ok=True)
    for name in names:
        os.symlink(binary, deployment.get_path("bin", name + ".new"))
        os.replace(deployment.get_path("bin", name + ".new"), deployment.get_path("bin", name))


def start_installed(deployment, *names):
    for name in names:
        deployment.start_nodes(name, binary=deployment.get_path("bin", name))


def start_mixed_fabric(deployment, old_names):
    """Start old_names with the release, and the other nodes with the binary under test. The release writes every file."""
    current, deployment.binary = deployment.binary, get_release()
    deployment.install_nodes(*deployment.list_nodes())
    deployment.binary = current
    install_binary(deployment, current, *deployment.list_nodes())
    install_binary(deployment, get_release(), *old_names)
    start_installed(deployment, *deployment.list_nodes())
    deployment.wait_until_settled()


def upgrade_by_signal(deployment, *names):
    """Restart names as a service manager does, without the checks of 'evpn restart'."""
    install_binary(deployment, deployment.binary, *names)
    deployment.stop_nodes(*names, signal_number=signal.SIGTERM)
    start_installed(deployment, *names)


def get_vm_state(deployment, rack, mac):
    vms = deployment.call_api(f"racks-{rack}", "vm/list", {"rack": rack, "vni": VNI, "mac": mac})
    return vms[0]["state"] if vms else None


def wait_and_check_equal(deployment, description, get_actual, expected, timeout=10.0):
    is_reached = wait_until(lambda: get_actual() == expected, timeout)
    deployment.check_equal(description, expected if is_reached else get_actual(), expected)
