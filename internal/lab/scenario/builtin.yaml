# A small fabric through moves, a dead link, a lost disk, a crashed switch and two re-elections.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 8
  racks: 12
  links_per_rack: [2, 3]
  segments: 40
  segments_per_network: [1, 4]
  vms: 2000
  segment_size_zipf: 0.8
  site_affinity: 0.8
  large_racks: {count: 1, vms: 500}
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 12s
  moves_per_second: 40
  move_zipf: 0.8
  cross_site_moves: 0.2
  racing_moves: 0.1
  churn_per_second: 5
  unicast_pps: 200
  routed_unicast: 0.5
  cross_network_pps: 5
  broadcast_pps: 10
faults:
  - {at: 1s, action: link_down, target: {role: link, rack: 0, df: true}, for: 1s}
  - {at: 2s, action: kill, target: {role: reflector, site: 0, count: 1}, for: 1s, disk: empty}
  - {at: 4s, action: kill, target: {role: switch, rack: 1, df: true}, for: 1500ms}
  - {at: 7s, action: pause, target: {role: switch, rack: 0, df: true}, for: 1s}
  - {at: 9500ms, action: partition, target: {role: switch, rack: 3, df: true}, plane: control, for: 2s}
