#!/usr/bin/env python3
"""L3: a run that SIGHUP ends saves its history, so `lab check` does not give the verdict of an earlier run."""
import signal
import subprocess

from harness.lab_support import BINARY, IS_CONTROL, SCENARIO, run_check, run_lab, write_file


def has_bug():
    write_file("scenario.yaml", SCENARIO % "2s")
    arguments = ["run", "scenario.yaml", "--history", "out"]
    run_lab(*arguments, expected_status=0)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    process = subprocess.Popen([BINARY, "lab", *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    next(line for line in process.stderr if "load:" in line)
    process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
    process.communicate(timeout=30)
    print("interrupted run -> exit", process.returncode)
    return process.returncode != 0 and run_lab("check", "out").returncode == 0


run_check(has_bug)
