#!/usr/bin/env python3
"""A14: 'virsh migrate --live' moves a guest out of a rack whose switches have failed, which reconnects it.

Both rack processes run, and the destination has a switch and a reflector. The migration fails after 8 s, and the guest stays disconnected.
docs/integrations.md has that limit only for a stopped rack process.
Cause: attacher.copySourceSettings (internal/agent/hypervisor.go) needs an answer of the source through the fabric, and the hook
has no way to do without it.

--control stops no switch.
"""
import time

from harness.connectors import DOMAIN_MAC, LibvirtServer
from harness.fabric import run_scenario
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    source, destination = LibvirtServer(fabric, 1), LibvirtServer(fabric, 2)
    source.wait_until_ready()
    destination.wait_until_ready()
    source.run_virsh("create " + fabric.get_path("guest.xml"))
    fabric.require_vm_state(1, DOMAIN_MAC, "durable")
    if not is_control:
        fabric.stop_nodes("switch-1", "switch-2")
    time.sleep(5)
    result = source.run_virsh(f"migrate --live --listen-address 127.0.0.1 guest {destination.uri} tcp://127.0.0.1", must_succeed=False)
    fabric.check_true("the migration succeeds", result.returncode == 0, result.stderr.strip())
    fabric.check_true("the address is in rack 2", wait_until(lambda: fabric.get_rack(DOMAIN_MAC) == 2))


run_scenario(check_product)
