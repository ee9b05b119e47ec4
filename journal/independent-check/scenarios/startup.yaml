seed: 16140498
topology: {"sites": 2, "reflectors_per_site": 3, "switches": 8, "racks": 16, "links_per_rack": [1, 4], "segments": 1, "vms": 100, "segment_size_zipf": 0, "site_affinity": 0.8, "unmanaged_vms": 0.5, "site_rtt": "0s", "address_timeout": "3s", "import": "local"}
load: {"duration": "100ms", "moves_per_second": 40, "move_zipf": 0.8, "cross_site_moves": 0, "racing_moves": 0.05, "churn_per_second": 0, "unicast_pps": 0, "broadcast_pps": 10}
