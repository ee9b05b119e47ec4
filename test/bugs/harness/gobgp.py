"""A gobgpd process as a standard speaker."""

import json
import subprocess

from harness.system import require_condition, run_command
from harness.testbed import ASN, VNI


class GoBGPSpeaker:
    """gobgpd with router ID 192.0.2.NUMBER, which connects to reflector-1 from 127.0.3.NUMBER."""

    def __init__(self, fabric, number, has_graceful_restart=False):
        self.router_id, self.api_port = f"192.0.2.{number}", 20000 + number
        graceful_restart = {"config": {"enabled": has_graceful_restart}}
        neighbor = {
            "config": {"neighbor-address": "127.0.0.1", "peer-as": ASN}, "graceful-restart": graceful_restart,
            "transport": {"config": {"remote-port": 1790, "local-address": f"127.0.3.{number}"}},
            "afi-safis": [{"config": {"afi-safi-name": "l2vpn-evpn"}, "mp-graceful-restart": graceful_restart}],
        }
        path = fabric.get_path(f"gobgpd-{number}.json")
        with open(path, "w") as file:
            json.dump({"global": {"config": {"as": ASN, "router-id": self.router_id, "port": -1}}, "neighbors": [neighbor]}, file)
        fabric.start_process(f"gobgpd-{number}", ["gobgpd", "-t", "json", "-f", path, "--api-hosts", f"127.0.0.1:{self.api_port}", "--pprof-disable"])
        require_condition(lambda: "Establ" in self.run_query("neighbor"), "the session of gobgpd is established", 30)

    def run_query(self, arguments):
        return subprocess.run(["gobgp", "--port", str(self.api_port), *arguments.split()], capture_output=True, text=True).stdout

    def advertise_mac(self, mac, ip="0.0.0.0"):
        run_command(f"gobgp --port {self.api_port} global rib -a evpn add macadv {mac} {ip} etag 0 label {VNI} rd {self.router_id}:{VNI} "
                    f"rt {ASN}:{VNI} encap vxlan nexthop {self.router_id}")
