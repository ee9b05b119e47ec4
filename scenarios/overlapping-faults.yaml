# Link, switch and reflector faults that overlap, under a load with a few very busy VMs.
seed: 7101
topology: {sites: 3, reflectors_per_site: 2, switches: 36, racks: 60, links_per_rack: [1, 4], segments: 90,
  vms: 14000, segment_size_zipf: 1.1, site_affinity: 0.6, large_racks: {count: 2, vms: 2000},
  unmanaged_vms: 0.5, import: local, site_rtt: 30ms, segment_hold_down: 2s}
load: {duration: 18s, moves_per_second: 300, move_zipf: 1.1, cross_site_moves: 0.3, racing_moves: 0.2,
  churn_per_second: 40, unicast_pps: 3000, broadcast_pps: 60}
faults:
  - {at: 1s, action: link_down, target: {role: link, rack: 0, df: true}, for: 700ms, repeat: 5, every: 1500ms}
  - {at: 1200ms, action: kill, target: {role: reflector, site: 0, count: 1}, for: 1s, disk: empty}
  - {at: 2s, action: link_blackhole, target: {role: link, rack: 1, df: true}, direction: to_rack, for: 3s}
  - {at: 2s, action: clock_skew, target: {role: any, count: 10}, offset: -90s, for: 9s}
  - {at: 3s, action: pause, target: {role: switch, rack: 2, df: true}, for: 1500ms, repeat: 3, every: 4s}
  - {at: 3s, action: evacuate, target: {role: rack, index: [7, 8]}, moves_per_second: 150, for: 4s}
  - {at: 4s, action: link_blackhole, target: {role: link, site: 1, count: 4}, direction: to_switch, for: 2s}
  - {at: 5s, action: kill, target: {role: reflector, site: 1}, for: 2s, disk: old}
  - {at: 5500ms, action: kill, target: {role: switch, rack: 1, df: true}, for: 2s}
  - {at: 6s, action: drain, target: {role: switch, site: 2, count: 2}, for: 4s}
  - {at: 8s, action: impair, target: {role: any, count: 6}, delay: 10ms, jitter: 15ms, loss: 0.02, reorder: 0.2, for: 5s}
  - {at: 9s, action: partition, target: {role: switch, rack: 0, df: true}, plane: control, for: 3s}
  - {at: 10s, action: link_blackhole, target: {role: link, rack: 4, index: 0}, direction: both, for: 2s}
  - {at: 11s, action: pause, target: {role: reflector, site: 2, count: 1}, for: 3s}
  - {at: 13s, action: partition, target: {role: switch, rack: 3, count: 1}, plane: data, one_way: true, for: 3s}
  - {at: 14s, action: partition, target: {role: switch, rack: 5, df: true}, plane: all, for: 3s}
