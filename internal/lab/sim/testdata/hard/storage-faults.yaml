# Power losses during slow commits, a full disk and a corrupt store.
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
  duration: 6s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 200ms, action: slow_disk, target: {role: reflector}, delay: 2s, for: 3s}
  - {at: 1500ms, action: kill, target: {role: reflector}, for: 200ms}
  - {at: 3s, action: full_disk, target: {role: reflector, site: 1}, for: 2s}
  - {at: 4s, action: kill, target: {role: reflector, index: 0}, for: 200ms, disk: corrupt}
