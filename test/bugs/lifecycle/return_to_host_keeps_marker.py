#!/usr/bin/env python3
"""H25: 'vm detach --return-to-host' gives the interface back to the host.

The rack process has CAP_NET_ADMIN and CAP_BPF, but not CAP_SYS_ADMIN. The detach succeeds, but the host's IP and ARP still discard
every frame of the interface. 0.4 returns it.
Cause: visitMarkers (internal/sys/tap/packettype.go) takes EPERM of ebpf.NewProgramFromID for a detached program, so the process
can add evpn_other_host, but never finds it again. Needs Linux 6.6. --control adds CAP_SYS_ADMIN.
"""
from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import run_command

HOST_IP = "192.168.0.1"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_node("reflector-1")
    fabric.start_node("switch-1")
    capabilities = "-all,+net_admin,+bpf" + (",+sys_admin" if is_control else "")
    fabric.start_process("rack-1", ["setpriv", "--bounding-set", capabilities, "--pdeathsig", "KILL", fabric.binary, "rack", "--config", fabric.write_config("rack-1")])
    fabric.wait_until_settled(*fabric.configs)
    guest = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    fabric.run_vm_command("detach", 1, guest.mac, "--return-to-host")
    run_command(f"ip address add {HOST_IP}/24 dev vm1")
    fabric.check_equal("replies of the host to 10 pings", guest.count_ping_replies(HOST_IP), 10)


run_scenario(check_product)
