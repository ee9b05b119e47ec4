seed: 16300004
topology: {sites: 6, reflectors_per_site: 2, switches: 120, racks: 240, links_per_rack: [2, 4], segments: 700, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 2, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 25s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 5000, broadcast_pps: 20}
faults:
  - {at: 2s, action: partition, target: {role: any, site: 0}, from: {role: any, site: 1}, for: 10s}
  - {at: 4s, action: partition, target: {role: reflector, site: 2}, plane: control, one_way: true, for: 300ms, repeat: 10, every: 1s}
  - {at: 6s, action: pause, target: {role: switch, rack: 0, df: true}, for: 250ms, repeat: 10, every: 700ms}
  - {at: 14s, action: partition, target: {role: switch}, plane: control, for: 250ms, repeat: 3, every: 1500ms}
  - {at: 20s, action: partition, target: {role: any, site: 0}, for: 4s}
