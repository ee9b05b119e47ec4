seed: 16200010
topology: {"sites": 6, "reflectors_per_site": 2, "switches": 24, "racks": 48, "links_per_rack": [2, 4], "segments": 90, "vms": 2400, "segment_size_zipf": 0.8, "site_affinity": 0.8, "unmanaged_vms": 0.5, "site_rtt": "60ms", "address_timeout": "6s", "import": "all"}
load: {"duration": "20s", "moves_per_second": 100, "move_zipf": 1.5, "cross_site_moves": 0.1, "racing_moves": 0.05, "churn_per_second": 50, "unicast_pps": 2000, "broadcast_pps": 20}
faults:
  - {"at": "7465ms", "action": "link_down", "for": "150ms", "target": {"role": "link", "rack": 1, "count": 1}}
  - {"at": "14626ms", "action": "impair", "target": {"role": "reflector"}, "delay": "50ms", "jitter": "0s", "loss": 0.02, "reorder": 0.5}
  - {"at": "14626ms", "action": "kill", "for": "50ms", "target": {"role": "any", "site": 1}, "disk": "keep"}
  - {"at": "9371ms", "action": "link_blackhole", "target": {"role": "link", "site": 3, "count": 1}, "direction": "both"}
  - {"at": "9371ms", "action": "partition", "for": "8s", "target": {"role": "any", "count": 2}, "plane": "all", "one_way": true, "repeat": 2, "every": "500ms"}
  - {"at": "9371ms", "action": "partition", "for": "450ms", "target": {"role": "switch", "site": 0, "count": 1}, "plane": "control", "one_way": true, "from": {"role": "reflector", "index": [8, 5, 0]}}

