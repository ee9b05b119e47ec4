# An arrival that only cut-off switches had heard was not announced again after 5 s.
seed: 72
topology: {"sites": 1, "reflectors_per_site": 2, "switches": 3, "racks": 6, "links_per_rack": [1, 4], "segments": 20, "vms": 200, "segment_size_zipf": 1.2, "site_affinity": 1, "unmanaged_vms": 0.5, "site_rtt": "20ms", "address_timeout": "10s", "import": "local"}
load: {"duration": "40s", "moves_per_second": 20, "move_zipf": 1.2, "cross_site_moves": 0.1, "racing_moves": 0.3, "churn_per_second": 0, "unicast_pps": 50, "broadcast_pps": 10}
faults:
  - {"at": "19s", "action": "link_blackhole", "for": "8s", "target": {"role": "link", "rack": 0, "count": 1}, "direction": "to_rack"}
  - {"at": "15s", "action": "pause", "for": "15s", "target": {"role": "switch", "rack": 1}, "repeat": 3, "every": "4s"}
  - {"at": "22s", "action": "impair", "for": "3s", "target": {"role": "switch", "rack": 1, "df": true}, "delay": "50ms", "jitter": "0s", "loss": 0.01, "reorder": 0.1, "repeat": 3, "every": "4s"}
  - {"at": "3s", "action": "partition", "for": "15s", "target": {"role": "any", "count": 2}, "plane": "all", "one_way": true}
  - {"at": "6s", "action": "drain", "for": "8s", "target": {"role": "switch", "rack": 1}}
