#!/usr/bin/env python3
"""L3, L12: `lab check DIR` does not pass a failed run because DIR held an earlier multi-host history."""
import sys

from harness.lab_support import IS_CONTROL, SCENARIO, run_check, run_lab, write_file

# Pauses the lab's child switch-0 for 2 s. The checker has no record of that fault, so the run has violations.
PAUSE_SCRIPT = """
import glob, os, signal, time
process_ids = [int(word) for path in glob.glob(f"/proc/{os.getppid()}/task/*/children") for word in open(path).read().split()]
process_id = next(child for child in process_ids if "switch-0" in open(f"/proc/{child}/cmdline").read())
os.kill(process_id, signal.SIGSTOP)
time.sleep(2)
os.kill(process_id, signal.SIGCONT)
"""


def has_bug():
    write_file("earlier.yaml", SCENARIO % "1s")
    write_file("later.yaml", SCENARIO % "8s")
    write_file("hosts.yaml", "hosts:\n  - {name: a1, address: 127.0.0.1}\n")
    write_file("pause.py", PAUSE_SCRIPT)
    if not IS_CONTROL:
        run_lab("run", "earlier.yaml", "--hosts", "hosts.yaml", "--host", "a1", "--history", "out", expected_status=0)
    run_lab("run", "later.yaml", "--history", "out", "--during", f"exec {sys.executable} pause.py", expected_status=1)
    return run_lab("check", "out").returncode == 0


run_check(has_bug)
