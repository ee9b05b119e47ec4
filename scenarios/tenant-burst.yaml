# The reference fabric and load, while its largest tenant creates 20,000 VMs a second for 3 s.
seed: 1
topology:
  sites: 12
  reflectors_per_site: 2
  switches: 1500
  racks: 3000
  links_per_rack: [2, 4]
  segments: 9000
  vms: 1800000
  segment_size_zipf: 0.8
  site_affinity: 0.8
  large_racks: {count: 3, vms: 20000}
  unmanaged_vms: 0.5
  import: local
  site_rtt: 20ms
  address_timeout: 300s
load:
  duration: 20s
  moves_per_second: 400
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 50
  unicast_pps: 5000
  broadcast_pps: 20
faults:
  - {at: 8s, action: burst, target: {role: rack}, creations_per_second: 20000, for: 3s}
