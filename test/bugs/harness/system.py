"""Commands, system calls, threads and polling."""

import ctypes
import multiprocessing
import os
import subprocess
import threading
import time

CLONE_NEWNS, CLONE_NEWNET, PR_SET_PDEATHSIG = 0x00020000, 0x40000000, 1
libc = ctypes.CDLL(None, use_errno=True)


def call_libc(name, *arguments):
    result = getattr(libc, name)(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def run_command(command, input_text=None):
    return subprocess.run(command.split(), input=input_text, check=True, capture_output=True, text=True).stdout


def wait_until(predicate, timeout=5.0, interval=0.01):
    """Return the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def require_condition(predicate, description, timeout=10.0):
    if not (result := wait_until(predicate, timeout)):
        raise RuntimeError(f"timeout after {timeout} s: {description}")
    return result


def start_thread(target):
    threading.Thread(target=target, daemon=True).start()


def repeat_at_interval(count, interval, action):
    """Call action(number) for each number below count, one per interval seconds."""
    start = time.monotonic()
    for number in range(count):
        time.sleep(max(0, start + number * interval - time.monotonic()))
        action(number)


class BackgroundCall:
    """Runs function in a child process, so that it does not compete for this interpreter's lock."""

    def __init__(self, function):
        self.reader, writer = multiprocessing.Pipe(False)
        self.process = multiprocessing.get_context("fork").Process(target=lambda: writer.send(function()), daemon=True)
        self.process.start()
        writer.close()

    def get_result(self):
        result = self.reader.recv()
        self.process.join()
        return result
