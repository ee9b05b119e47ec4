# Links flap faster than, as fast as and slower than BFD detects.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 6
  racks: 6
  links_per_rack: [2, 2]
  segments: 6
  vms: 120
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 5s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, index: 0}, for: 30ms, repeat: 50, every: 70ms}
  - {at: 500ms, action: link_blackhole, target: {role: link, rack: 1, count: 1}, for: 150ms, repeat: 8, every: 500ms}
  - {at: 500ms, action: link_down, target: {role: link, rack: 2, df: true}, for: 600ms, repeat: 4, every: 1s}
