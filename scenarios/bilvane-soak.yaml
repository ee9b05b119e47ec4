# The reference fabric at peak load for 30 minutes. Every action recurs each 90 s, with a new target.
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
  # Tombstones expire, and the stores reach their steady size, in the first third of the run.
  tombstone_retention: 2m
load:
  duration: 30m
  moves_per_second: 400
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 50
  unicast_pps: 5000
  broadcast_pps: 20
faults:
  # Links of the large racks.
  - {at: 2s, action: link_down, target: {role: link, rack: 0, count: 1}, for: 4s, repeat: 20, every: 90s}
  - {at: 8s, action: link_blackhole, target: {role: link, rack: 1, df: true}, for: 3s, repeat: 20, every: 90s}
  # A reflector resyncs while a link and a switch fail.
  - {at: 14s, action: kill, target: {role: reflector, count: 1}, for: 2s, disk: empty, repeat: 7, every: 270s}
  - {at: 104s, action: kill, target: {role: reflector, count: 1}, for: 2s, disk: old, repeat: 7, every: 270s}
  - {at: 194s, action: kill, target: {role: reflector, count: 1}, for: 2s, disk: corrupt, repeat: 6, every: 270s}
  - {at: 16300ms, action: link_down, target: {role: link, rack: 2, count: 1}, for: 4s, repeat: 20, every: 90s}
  - {at: 17s, action: kill, target: {role: switch, count: 1}, for: 5s, repeat: 20, every: 90s}
  # Nodes that are alive but unreachable.
  - {at: 28s, action: pause, target: {role: switch, rack: 1, df: true}, for: 2s, repeat: 20, every: 90s}
  - {at: 33s, action: partition, target: {role: switch, rack: 0, df: true}, plane: control, for: 5s, repeat: 20, every: 90s}
  - {at: 40s, action: pause, target: {role: reflector, count: 1}, for: 2s, repeat: 20, every: 90s}
  - {at: 45s, action: partition, target: {role: switch, count: 1}, plane: data, one_way: true, for: 3s, repeat: 20, every: 90s}
  - {at: 50s, action: partition, target: {role: switch, count: 1}, for: 3s, repeat: 20, every: 90s}
  # Degradation.
  - {at: 55s, action: impair, target: {role: switch, count: 2}, delay: 20ms, jitter: 10ms, loss: 0.01, reorder: 0.05, for: 4s, repeat: 20, every: 90s}
  - {at: 56s, action: clock_skew, target: {role: any, count: 4}, offset: -1h, for: 8s, repeat: 20, every: 90s}
  - {at: 60s, action: link_blackhole, target: {role: link, count: 2}, direction: to_switch, for: 2s, repeat: 20, every: 90s}
  - {at: 63s, action: slow_disk, target: {role: reflector, count: 1}, delay: 200ms, for: 3s, repeat: 20, every: 90s}
  - {at: 68s, action: full_disk, target: {role: reflector, count: 1}, for: 3s, repeat: 20, every: 90s}
  # Maintenance.
  - {at: 73s, action: drain, target: {role: switch, count: 1}, for: 4s, repeat: 20, every: 90s}
  - {at: 74s, action: evacuate, target: {role: rack, count: 1}, moves_per_second: 100, for: 6s, repeat: 20, every: 90s}
  - {at: 81s, action: kill, target: {role: reflector, count: 1}, for: 2s, repeat: 20, every: 90s}
