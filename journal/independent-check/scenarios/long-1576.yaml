seed: 1576
topology: {"sites": 4, "reflectors_per_site": 2, "switches": 16, "racks": 32, "links_per_rack": [1, 4], "segments": 20, "vms": 600, "segment_size_zipf": 0.8, "site_affinity": 0.8, "unmanaged_vms": 0, "site_rtt": "20ms", "address_timeout": "300s", "import": "all"}
load: {"duration": "30s", "moves_per_second": 20, "move_zipf": 0.8, "cross_site_moves": 0.1, "racing_moves": 0.05, "churn_per_second": 0, "unicast_pps": 50, "broadcast_pps": 10}
faults:
  - {"at": "5s", "action": "partition", "for": "200ms", "target": {"role": "reflector", "count": 1}, "plane": "all", "one_way": false, "from": {"role": "switch", "rack": 0, "count": 1}}
  - {"at": "1s", "action": "impair", "for": "12s", "target": {"role": "any", "site": 1, "count": 1}, "delay": "20ms", "jitter": "0s", "loss": 0, "reorder": 0.1}
  - {"at": "5s", "action": "impair", "for": "15s", "target": {"role": "switch", "count": 2}, "delay": "5ms", "jitter": "5ms", "loss": 0.1, "reorder": 0}
