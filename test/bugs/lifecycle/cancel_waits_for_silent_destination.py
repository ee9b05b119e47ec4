#!/usr/bin/env python3
"""Migration.Cancel of the Go client gives the address back to the source, also if the destination does not answer (A10, H7).

The hypervisor aborts after the guest's RARP, and resumes the idle source. A proxy to the destination's admin API has hung. Cancel spends
its whole deadline on the detach at the destination, and then calls the source with the expired context. So does each repetition.
--control has the proxy refuse connections instead, so that the detach fails at once. The script needs the Go compiler.
"""
import os
import socket
import subprocess
import time

import harness
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import require_condition

CANCEL_PROGRAM = """package main

import (
    "context"
    "fmt"
    "os"
    "time"

    "bilvane.example/evpn/api"
    "bilvane.example/evpn/client"
)

func main() {
    ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
    defer cancel()
    name := api.VMName{Rack: 1, VNI: 100, MAC: 0x020000000101}
    _, err := client.Migration{VM: name, Source: client.NewUnix(os.Args[1]), TargetRack: 2, Destination: client.NewUnix(os.Args[2])}.Cancel(ctx)
    fmt.Println("Cancel:", err)
}
"""


def build_cancel_program(fabric):
    """Build CANCEL_PROGRAM with the client package of this checkout, and return its path."""
    checkout = os.path.join(os.path.dirname(os.path.realpath(harness.__file__)), "..", "..", "..")
    fabric.write_file("cancel.go", CANCEL_PROGRAM)
    subprocess.run(["go", "build", "-buildvcs=false", "-o", fabric.get_path("cancel"), fabric.get_path("cancel.go")], cwd=checkout, check=True)
    return fabric.get_path("cancel")


def check_product(fabric, is_control):
    program_path = build_cancel_program(fabric)
    fabric.build_configs({1: [1, 2], 2: [1, 2], 3: [1, 2]})
    fabric.start_nodes()
    peer = Guest(fabric, 3).attach_and_wait(3, managed=True)
    source, destination = InterfaceGuest(fabric, 1, "vm1"), InterfaceGuest(fabric, 1, "vm2")
    source.attach_to(1, vni=source.vni, ip=source.ip, managed=True)
    # A permanent entry keeps the source from verifying its neighbor, which would be a frame of the guest.
    source.run_command(f"ip neighbor replace {peer.ip} lladdr {peer.mac} dev eth0 nud permanent")
    require_condition(lambda: peer.count_ping_replies(source.ip) == 10, "the VM answers in rack 1")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    source.stop_guest()
    destination.send_rarp()
    fabric.require_vm_state(2, source.mac, "durable")
    fabric.require_vm_state(1, source.mac, "superseded")
    destination.stop_guest()
    proxy = socket.socket(socket.AF_UNIX)
    proxy.bind(fabric.get_socket_path("proxy"))
    if not is_control:
        proxy.listen()
    # The switches of rack 1 probe the source just after the move, and its answer would take the address back.
    time.sleep(3)
    source.resume_guest()
    for _ in range(3):
        subprocess.run([program_path, fabric.get_socket_path("rack-1"), fabric.get_socket_path("proxy")], check=True, timeout=60)
    state = fabric.get_vm_state(1, source.mac)
    fabric.check_true("the source is active after three calls of Cancel", state in ("pending", "durable"), state)
    fabric.check_equal("replies of the VM to 10 pings", peer.count_ping_replies(source.ip), 10)


run_scenario(check_product)
