#!/usr/bin/env python3
"""docs/incidents.md: a program that writes the inventory copies the entries of retired_racks.

PyYAML, and so Ansible, writes the time of 'retire' back as '2027-01-10 18:00:00+00:00', a valid YAML timestamp. Every command then
refuses the inventory, with the layout string of Go's time package as the cause.

Cause: config.RetiredRack.Time is decoded only as RFC 3339 with 'T'.
--control keeps the form that 'retire' writes.
"""
from harness.deployment import run_scenario


def check_product(fabric, is_control):
    timestamp = "2027-01-10T18:00:00Z" if is_control else "2027-01-10 18:00:00+00:00"
    fabric.build_inventory({1: [1, 2]})
    fabric.write_file("inventory.yaml", fabric.read_file("inventory.yaml") + f"retired_racks:\n- id: 3\n  listen: 127.0.12.1:1900\n  time: {timestamp}\n")
    fabric.check_equal("exit status of the rendering", fabric.run_evpn("deploy render inventory.yaml --output rendered")[0], 0)


run_scenario(check_product)
