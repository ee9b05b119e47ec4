# A site cut off, one-way partitions, and partitions between a rack's own switches.
seed: 7102
topology: {sites: 3, reflectors_per_site: 2, switches: 24, racks: 48, links_per_rack: [2, 4], segments: 40,
  vms: 6000, segment_size_zipf: 0.9, site_affinity: 0.5, unmanaged_vms: 0.6, import: all, site_rtt: 20ms}
load: {duration: 20s, moves_per_second: 200, move_zipf: 1.2, cross_site_moves: 0.4, racing_moves: 0.3,
  churn_per_second: 20, unicast_pps: 2000, broadcast_pps: 100}
faults:
  - {at: 1s, action: partition, target: {role: any, site: 2}, for: 3s}
  - {at: 2s, action: link_down, target: {role: link, rack: 2, df: true}, for: 3s}
  - {at: 2s, action: clock_skew, target: {role: reflector, site: 1}, offset: 1h, for: 8s}
  - {at: 6s, action: partition, target: {role: switch, rack: 0, df: true}, from: {role: switch, rack: 0}, plane: data, for: 3s}
  - {at: 6500ms, action: partition, target: {role: reflector, site: 0}, from: {role: reflector, site: 1}, plane: control, one_way: true, for: 3s}
  - {at: 10s, action: partition, target: {role: switch, rack: 1, df: true}, from: {role: switch, site: 0}, plane: data, for: 3s}
  - {at: 10500ms, action: pause, target: {role: switch, rack: 5, df: true}, for: 400ms, repeat: 4, every: 700ms}
  - {at: 14s, action: partition, target: {role: switch, rack: 3}, from: {role: reflector}, plane: control, for: 3s}
  - {at: 15s, action: link_blackhole, target: {role: link, rack: 3, df: true}, for: 3s}
  - {at: 17500ms, action: partition, target: {role: switch, rack: 4, df: true}, one_way: true, for: 2s}
