# ../overload.yaml for 3 cores: 10 s at about three times the capacity, and then a light load. Only late_moves may result.
seed: 1
topology: {sites: 2, reflectors_per_site: 2, switches: 100, racks: 200, segments: 600, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, unmanaged_vms: 0.5, site_rtt: 20ms}
load:
  duration: 35s
  moves_per_second: 400
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 50
  unicast_pps: 300
  broadcast_pps: 20
  surge: {at: 2s, for: 10s, moves_per_second: 24000}
