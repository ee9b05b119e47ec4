"""Disk faults for the guest scripts. Each file system is in a private mount namespace."""
import contextlib
import errno
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import time

from harness.system import CLONE_NEWNS, call_libc, require_condition, run_command
from harness.testbed import VNI

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FREEZE_SCRIPT = 'trap "" HUP INT PIPE TERM; fsfreeze --freeze "$0" || exit; echo frozen; read line; fsfreeze --unfreeze "$0"'


@contextlib.contextmanager
def mount_disk(directory):
    """Create directory, and mount a new ext4 file system on a loop device there."""
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mkfs.ext4 -q -b 4096 -m 0 {directory}.img 16M")
    run_command(f"mount -o loop {directory}.img {directory}")
    try:
        yield directory
    finally:
        run_command(f"umount --lazy {directory}")


def require_mount_point(directory):
    if not os.path.ismount(directory):
        raise RuntimeError(f"{directory} is not a mount point")


def fill_disk(directory):
    """Allocate every free block, and return the path of the file that has them."""
    require_mount_point(directory)
    path = os.path.join(directory, "padding")
    with open(path, "wb", buffering=0) as file:
        # Writeback releases the blocks that delayed allocation has reserved.
        for _ in range(3):
            try:
                while True:
                    file.write(bytes(4096))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            run_command(f"sync --file-system {directory}")
    return path


@contextlib.contextmanager
def freeze_disk(directory):
    """A process in a session of its own unfreezes directory at the end of its standard input, also after a SIGKILL of this one."""
    require_mount_point(directory)
    with subprocess.Popen(["sh", "-c", FREEZE_SCRIPT, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as process:
        if not process.stdout.readline():
            raise RuntimeError(f"fsfreeze --freeze {directory} has failed")
        yield


def shut_down_disk(directory):
    """Discard the dirty pages and the open journal transaction, as a power loss does."""
    require_mount_point(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def remount_disk(directory):
    run_command(f"umount {directory}")
    run_command(f"mount -o loop {directory}.img {directory}")


def read_vm_record(data_directory, rack, mac):
    """Return the committed record of a VM, or None. internal/agent/vmstore/format.go has the format."""
    with open(os.path.join(data_directory, "vms-2.log"), "rb") as file:
        content = file.read()
    offset, values = 0, {}
    while content[offset + 8:offset + 16] == content[8:16] != bytes(8):
        end = offset + 16 + int.from_bytes(content[offset + 4:offset + 8], "big")
        values.update(line.split(b" ", 1) for line in content[offset + 16:end].splitlines() if b" " in line)
        offset = end
    return json.loads(values.get(f"{rack}-{VNI}-{mac.replace(':', '')}".encode()) or "null")


def sample_racks(fabric, mac, duration):
    """Return the set of racks that the reflector has for mac within duration seconds."""
    racks, deadline = set(), time.monotonic() + duration
    while time.monotonic() < deadline:
        racks.add(fabric.get_rack(mac))
        time.sleep(0.01)
    return racks


class RackMachine:
    """The process rack-1 of fabric, with its configuration file and its default data_dir in config_directory and its admin socket in runtime_directory."""

    def __init__(self, fabric, config_directory, runtime_directory, vms):
        self.fabric, self.runtime_directory = fabric, runtime_directory
        self.config_path, socket_path = os.path.join(config_directory, "rack.yaml"), os.path.join(runtime_directory, "rack.sock")
        config = fabric.configs.pop("rack-1")
        config["racks"][0]["vms"] = vms
        with open(self.config_path, "w") as file:
            json.dump({**config, "admin": socket_path}, file)
        run_command(f"sync {self.config_path} {config_directory}")
        os.symlink(socket_path, fabric.get_path("rack-1.sock"))

    def start_process(self):
        os.makedirs(self.runtime_directory, exist_ok=True)
        self.fabric.start_process("rack-1", [self.fabric.binary, "rack", "--config", self.config_path])
        require_condition(lambda: self.fabric.has_status("rack-1", "serving"), "rack-1 is serving")

    def start_fabric(self):
        for name in self.fabric.configs:
            self.fabric.start_node(name)
        self.start_process()
        self.fabric.wait_until_settled(*self.fabric.processes)

    def stop_machine(self):
        """An orderly shutdown, which empties the runtime directory as it does /run."""
        self.fabric.stop_node("rack-1", signal.SIGTERM)
        shutil.rmtree(self.runtime_directory)


@contextlib.contextmanager
def mount_nested_disk(image_directory, directory):
    os.mkdir(directory)
    run_command(f"mkfs.ext4 -q -b 4096 -m 0 {image_directory}/nested.img 9M")
    run_command(f"mount -o loop,commit=60 {image_directory}/nested.img {directory}")
    try:
        yield
    finally:
        run_command(f"umount --lazy {directory}")
