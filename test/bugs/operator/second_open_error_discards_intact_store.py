#!/usr/bin/env python3
"""C18, C22: a reflector keeps its intact store if I/O errors begin during its start, after the first read of the store.

strace counts calls per thread, so some starts get no error, and the script repeats them. --control injects no error.
"""
import os
import signal
import subprocess
import time

from harness.deployment import require_condition, run_scenario

START_COUNT, VM_COUNT = 25, 10


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1]}, reflector_count=1)
    deployment.start_fabric()
    for number in range(VM_COUNT):
        deployment.attach_vm(1, number + 1)
    deployment.stop_nodes(*deployment.list_nodes(), signal_number=signal.SIGTERM)
    injection = [] if is_control else ["-e", "inject=openat:error=EIO:when=2+"]
    tracer = ["strace", "-D", "-f", "-o", os.devnull, "-P", deployment.get_path("state/rr-1/format-2/COMMIT"), "-e", "trace=openat", *injection]
    for _ in range(START_COUNT):
        deployment.processes["rr-1"] = subprocess.Popen([*tracer, deployment.binary, "reflector", "--config", deployment.get_path("etc/rr-1.yaml")],
                                                        stderr=subprocess.DEVNULL)
        time.sleep(0.7)
        deployment.stop_nodes("rr-1", signal_number=signal.SIGTERM)
    deployment.start_nodes("rr-1", "leaf-1")
    require_condition(lambda: deployment.get_status("rr-1").get("serving"), "rr-1 serves")
    deployment.check_equal("acknowledged addresses of rr-1", len(deployment.get_locations("rr-1")), VM_COUNT)


run_scenario(check_product)
