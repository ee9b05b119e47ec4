# The reflectors crash repeatedly while links and switches fail. The racks' windows stayed full during each recovery.
seed: 1
topology:
  sites: 3
  reflectors_per_site: 1
  switches: 9
  racks: 6
  links_per_rack: [2, 3]
  segments: 10
  vms: 3000
  unmanaged_vms: 0.4
  site_rtt: 20ms
load:
  duration: 22s
  moves_per_second: 100
  cross_site_moves: 0.3
  churn_per_second: 500
  unicast_pps: 300
  broadcast_pps: 10
faults:
  - {at: 900ms, action: kill, target: {role: reflector, count: 1}, for: 6500ms, disk: keep, repeat: 3, every: 7s}
  - {at: 1s, action: kill, target: {role: reflector}, for: 2500ms, disk: keep, repeat: 3, every: 7s}
  - {at: 2s, action: link_down, target: {role: link, count: 2}, for: 3s, repeat: 5, every: 3700ms}
  - {at: 2500ms, action: kill, target: {role: switch, count: 1}, for: 3s, repeat: 3, every: 6s}
  - {at: 3s, action: link_blackhole, target: {role: link, count: 1}, for: 2s, repeat: 4, every: 4100ms}
