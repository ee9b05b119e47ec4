seed: 16200004
topology: {"sites": 3, "reflectors_per_site": 2, "switches": 36, "racks": 72, "links_per_rack": [2, 2], "segments": 5, "vms": 3600, "segment_size_zipf": 0.8, "site_affinity": 1, "unmanaged_vms": 1, "site_rtt": "0s", "address_timeout": "3s", "import": "local"}
load: {"duration": "20s", "moves_per_second": 400, "move_zipf": 1.5, "cross_site_moves": 0.5, "racing_moves": 0, "churn_per_second": 50, "unicast_pps": 2000, "broadcast_pps": 20}
faults:
  - {"at": "8199ms", "action": "partition", "for": "2s", "target": {"role": "switch", "index": [26, 29]}, "plane": "all", "one_way": false, "from": {"role": "reflector", "index": [5]}}
  - {"at": "8249ms", "action": "kill", "for": "450ms", "target": {"role": "reflector", "index": [4, 1]}, "disk": "empty"}
  - {"at": "8299ms", "action": "evacuate", "for": "150ms", "target": {"role": "rack", "index": 1}, "moves_per_second": 200, "repeat": 3, "every": "4s"}
  - {"at": "8299ms", "action": "partition", "for": "150ms", "target": {"role": "switch", "rack": 1}, "plane": "data", "one_way": false, "repeat": 10, "every": "4s"}
  - {"at": "8349ms", "action": "kill", "for": "1s", "target": {"role": "switch", "rack": 0, "df": true}, "disk": "old"}
  - {"at": "9349ms", "action": "pause", "for": "5s", "target": {"role": "switch", "rack": 0, "df": true}}

