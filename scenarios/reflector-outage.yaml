# Every reflector fails at once, with each kind of disk, while addresses age and switches restart.
seed: 7103
topology: {sites: 2, reflectors_per_site: 2, switches: 48, racks: 80, links_per_rack: [2, 3], segments: 120,
  vms: 20000, segment_size_zipf: 1.0, site_affinity: 0.7, large_racks: {count: 1, vms: 4000},
  unmanaged_vms: 0.5, site_rtt: 40ms, address_timeout: 8s, segment_hold_down: 3s, tls: true}
load: {duration: 20s, moves_per_second: 250, move_zipf: 1.0, cross_site_moves: 0.3, racing_moves: 0.1,
  churn_per_second: 30, unicast_pps: 2000, broadcast_pps: 50}
faults:
  - {at: 1s, action: slow_disk, target: {role: reflector, site: 0}, delay: 200ms, for: 3s}
  - {at: 2s, action: full_disk, target: {role: reflector, site: 1, count: 1}, for: 2s}
  - {at: 3s, action: kill, target: {role: reflector}, disk: keep, for: 2s}
  - {at: 4s, action: link_down, target: {role: link, rack: 0, df: true}, for: 3s}
  - {at: 8s, action: kill, target: {role: switch, rack: 0, count: 1}, for: 3s}
  - {at: 9s, action: kill, target: {role: reflector}, disk: old, for: 1s}
  - {at: 12s, action: link_down, target: {role: rack, index: 9}, for: 3s}
  - {at: 14s, action: kill, target: {role: reflector, site: 0}, disk: empty, for: 1s}
  - {at: 14s, action: kill, target: {role: reflector, site: 1}, disk: corrupt, for: 1500ms}
  - {at: 16s, action: pause, target: {role: switch, rack: 0, df: true}, for: 2s}
