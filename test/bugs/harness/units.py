"""Runs the rendered units of rr-1, rr-2, leaf-1, leaf-2 and racks-1 under systemd. Needs the packages systemd and procps.

systemd runs in its own PID and mount namespaces, on a temporary root. A tmpfs replaces the cgroup hierarchy, so that the
host's stays unchanged.
"""

import os
import subprocess

from harness.system import require_condition, run_command

DEFAULT_DIRECTORIES = {"tls_directory": "/etc/evpn/pki", "config_directory": "/etc/evpn", "runtime_directory": "/run/evpn", "state_directory": "/var/lib/evpn"}
BOOT_SCRIPT = r"""
mkdir root; mount -t tmpfs -o mode=755 tmpfs root; cd root
mkdir -p usr etc/{evpn,systemd/system} run tmp var/{lib,tmp} proc sys dev old
mount --bind -o ro /usr usr
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
for name in usr/local/bin usr/lib/systemd/system{,-generators} sys dev; do mount -t tmpfs -o mode=755 tmpfs $name; done
mknod -m 666 dev/null c 1 3; mknod -m 666 dev/urandom c 1 9; touch dev/console
mkdir -p sys/fs/cgroup; mount --bind sys/fs/cgroup sys/fs/cgroup
for name in . init.scope system.slice system.slice/evpn-{rr-1,rr-2,leaf-1,leaf-2,racks-1}.service; do
    mkdir -p sys/fs/cgroup/systemd/$name; ln -s /dev/null sys/fs/cgroup/systemd/$name/cgroup.procs
done
for name in sys/fs/cgroup/{systemd,unified}; do mkdir -p $name; mount --bind $name $name; done
mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys
head -1 /proc/cgroups > etc/cgroups; mount --bind etc/cgroups proc/cgroups
printf 'root:x:0:0::/:/bin/sh\nevpn:x:990:990::/:/bin/false\n' > etc/passwd; printf 'root:x:0:\nevpn:x:990:\n' > etc/group
echo 0123456789abcdef0123456789abcdef > etc/machine-id
for name in sysinit basic multi-user network-online; do printf '[Unit]\nDefaultDependencies=no\nAllowIsolate=yes\n' > etc/systemd/system/$name.target; done
printf '[Manager]\nDefaultStandardOutput=null\n' > etc/systemd/system.conf
install "$0" usr/local/bin/evpn
install -m 644 -t etc/evpn ../rendered/*/*.yaml
install -D -m 600 -o 990 -t etc/evpn/pki ../pki/ca.crt ../pki/*.pem ../pki/*.secret
install -d -o 990 etc/evpn home/evpn srv/evpn
install -m 644 -t etc/systemd/system ../rendered/*/*.service
pivot_root . old; cd /; umount -l /old
exec env -i container=test SYSTEMD_PROC_CMDLINE="systemd.unified_cgroup_hierarchy=0 systemd.legacy_systemd_cgroup_controller=1" \
    /usr/bin/setpriv --bounding-set -sys_module,-sys_time,-sys_boot,-sys_rawio /lib/systemd/systemd --unit=multi-user.target --log-target=console
"""


class ServiceManager:
    """Renders the inventory of deployment, installs it as docs/deployment.md describes, and starts every unit."""

    def __init__(self, deployment):
        deployment.install_nodes()
        self.parent = deployment.processes["systemd"] = subprocess.Popen(
            [*"unshare --pid --mount --uts --ipc --kill-child --propagation private bash -ec".split(), BOOT_SCRIPT, deployment.binary],
            cwd=deployment.directory, stdin=subprocess.DEVNULL)
        self.pid = require_condition(self.find_pid, "systemd runs")
        self.run_systemctl("start --no-block " + " ".join("evpn-" + name for name in deployment.list_nodes()))

    def find_pid(self):
        pid = subprocess.run(["pgrep", "--parent", str(self.parent.pid), "--exact", "systemd"], capture_output=True, text=True).stdout.strip()
        return pid and os.path.exists(f"/proc/{pid}/root/run/systemd/private") and pid

    def run_systemctl(self, arguments):
        return run_command(f"nsenter --target {self.pid} --mount --pid /usr/bin/systemctl {arguments}").strip()

    def describe_unit(self, name):
        return " ".join(self.run_systemctl(f"show -p SubState,NRestarts,ExecMainStatus evpn-{name}").split())
