# The reference fabric evacuates 80 racks at 4,000 moves/s, while switches and a reflector restart.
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
  duration: 40s
  moves_per_second: 400
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 50
  unicast_pps: 5000
  broadcast_pps: 20
faults:
  - {at: 5s, action: evacuate, target: {role: rack, count: 80}, moves_per_second: 4000, for: 20s}
  - {at: 7s, action: kill, target: {role: switch, count: 5}, for: 2s}
  - {at: 9s, action: kill, target: {role: reflector, site: 0, count: 1}, for: 2s, disk: keep}
  - {at: 13s, action: kill, target: {role: switch, site: 0, count: 2}, for: 2s}
