seed: 33
topology: {"sites": 3, "reflectors_per_site": 2, "switches": 9, "racks": 9, "links_per_rack": [2, 4], "segments": 60, "vms": 600, "segment_size_zipf": 1.2, "site_affinity": 1, "unmanaged_vms": 1, "site_rtt": "50ms", "address_timeout": "5s", "import": "all"}
load: {"duration": "30s", "moves_per_second": 20, "move_zipf": 0.8, "cross_site_moves": 0.5, "racing_moves": 0.3, "churn_per_second": 3, "unicast_pps": 50, "broadcast_pps": 10}
faults:
  - {"at": "20s", "action": "drain", "for": "12s", "target": {"role": "switch", "count": 1}, "repeat": 3, "every": "2s"}
  - {"at": "10s", "action": "pause", "target": {"role": "switch", "site": 0}}
