"""Helpers of the guest scripts that also run the binary of 0.3, whose path is in EVPN_PREVIOUS_RELEASE."""
import contextlib
import os


@contextlib.contextmanager
def use_previous_release(fabric):
    """Start nodes and run commands with the binary of 0.3."""
    current, fabric.binary = fabric.binary, os.environ["EVPN_PREVIOUS_RELEASE"]
    try:
        yield
    finally:
        fabric.binary = current


def start_mixed_nodes(fabric, previous_names):
    for name in fabric.configs:
        with use_previous_release(fabric) if name in previous_names else contextlib.nullcontext():
            fabric.start_node(name)
    fabric.wait_until_settled(*fabric.configs)
