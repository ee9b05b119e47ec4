"""What every script has: a private network namespace, a directory, processes, the admin API and checks."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import traceback

from harness.system import CLONE_NEWNET, PR_SET_PDEATHSIG, call_libc, libc, run_command

ASN = 65000
VNI = 100


class StatusError(RuntimeError):
    """The admin API returned an HTTP status other than 200."""


class Testbed:
    # api_timeout is in seconds.
    api_timeout = 10

    def __init__(self, binary, directory, is_control):
        self.binary, self.directory, self.is_control = binary, directory, is_control
        self.processes, self.cleanups = {}, contextlib.ExitStack()
        self.failures, self.check_count = [], 0

    @classmethod
    def run_scenario(cls, scenario):
        """Call scenario(testbed, is_control), stop every process, print the result and exit."""
        if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
            print(f"usage: {sys.argv[0]} PATH_OF_EVPN_BINARY [--control]")
            sys.exit(2)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        with tempfile.TemporaryDirectory(prefix="evpn-") as directory:
            testbed = cls(os.path.abspath(sys.argv[1]), directory, len(sys.argv) == 3)
            try:
                testbed.create_namespace()
                scenario(testbed, testbed.is_control)
            except Exception as error:
                traceback.print_exc(file=sys.stdout)
                print(f"ERROR: {error}")
                sys.exit(2)
            finally:
                testbed.stop_nodes(*testbed.processes)
                testbed.cleanups.close()
        if testbed.failures:
            print(f"FAIL: {len(testbed.failures)} of {testbed.check_count} checks; first: {testbed.failures[0]}")
            sys.exit(1)
        print(f"PASS: {testbed.check_count} checks")

    def create_namespace(self):
        call_libc("unshare", CLONE_NEWNET)
        run_command("ip link set lo up")

    def check_equal(self, description, actual, expected):
        self.check_true(description, actual == expected, f"expected {expected}, got {actual}")

    def check_true(self, description, is_true, detail=""):
        self.check_count += 1
        print(f"{'ok  ' if is_true else 'fail'} {description}: {detail}", flush=True)
        if not is_true:
            self.failures.append(f"{description}: {detail}")

    def get_path(self, *names):
        return os.path.join(self.directory, *names)

    def read_file(self, name):
        with open(self.get_path(name)) as file:
            return file.read()

    def write_file(self, name, text):
        with open(self.get_path(name), "w") as file:
            file.write(text)

    def read_log(self, name):
        return self.read_file(name + ".log")

    def start_process(self, name, command):
        with open(self.get_path(name + ".log"), "a") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, preexec_fn=lambda: libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL))

    def stop_nodes(self, *names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def get_socket_path(self, name):
        raise NotImplementedError

    def call_api(self, name, path, body=None):
        with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(self.api_timeout)
            connection.sock.connect(self.get_socket_path(name))
            connection.request("POST", "/v1/" + path, json.dumps(body or {}).encode())
            response = connection.getresponse()
            text = response.read().decode()
        if response.status != 200:
            raise StatusError(f"{name} /v1/{path}: HTTP {response.status}: {text}")
        return json.loads(text)
