#!/usr/bin/env python3
"""A reflector keeps an intact store although a read of it fails with EIO at one start. --control injects no error.
"""
import os
import signal
import time

from harness.fabric import run_scenario
from harness.system import require_condition

NAME = "reflector-1"


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()
    data_directory = fabric.get_path(fabric.configs[NAME]["data_dir"])
    marker_path = os.path.join(data_directory, "format-2", "COMMIT")
    require_condition(lambda: os.path.exists(marker_path), "the store is written")
    fabric.stop_node(NAME, signal.SIGTERM)
    injection = [] if is_control else ["-e", "inject=read:error=EIO:when=1"]
    tracer = ["strace", "-D", "-f", "-o", os.devnull, "-P", marker_path, "-e", "trace=read", *injection]
    fabric.start_process(NAME, [*tracer, fabric.binary, "reflector", "--config", fabric.write_config(NAME)])
    time.sleep(3)
    require_condition(lambda: is_control or "input/output error" in fabric.read_log(NAME), "the read fails")
    fabric.stop_node(NAME)
    fabric.start_node(NAME)
    fabric.wait_until_settled(NAME)
    fabric.check_equal("the store was set aside", os.path.exists(os.path.join(data_directory, "corrupt")), False)


run_scenario(check_product)
