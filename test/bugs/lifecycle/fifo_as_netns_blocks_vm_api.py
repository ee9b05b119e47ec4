#!/usr/bin/env python3
"""An attach whose netns is no namespace file is refused, and does not block other calls (H5).

netns names a FIFO. --control names a regular file.
"""
import os

from harness.fabric import run_scenario


def get_outcome(call):
    try:
        call()
    except TimeoutError:
        return "no answer in 10 s"
    except RuntimeError as error:
        return "refused" if "HTTP 422" in str(error) or "HTTP 400" in str(error) else str(error)
    return "accepted"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    path = fabric.get_path("namespace")
    if is_control:
        os.close(os.open(path, os.O_CREAT))
    else:
        os.mkfifo(path)
    fabric.check_equal("the invalid attach", get_outcome(lambda: fabric.attach_vm(1, tap="eth0", netns=path)), "refused")
    fabric.check_equal("a later valid attach", get_outcome(lambda: fabric.attach_vm(1, mac="02:00:00:00:01:01", ip="192.168.0.1")), "accepted")


run_scenario(check_product)
