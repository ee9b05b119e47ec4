# The reference fabric through a reflector restart, a site partition and the evacuation of a large rack.
seed: 2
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
  - {at: 3s, action: kill, target: {role: reflector, site: 1, count: 1}, for: 1s, disk: keep}
  - {at: 12s, action: partition, target: {role: any, site: 3}, for: 6s}
  - {at: 26s, action: evacuate, target: {role: rack, rack: 0}, moves_per_second: 2000}
  - {at: 28s, action: kill, target: {role: reflector, site: 0, count: 1}, for: 1s, disk: old}
