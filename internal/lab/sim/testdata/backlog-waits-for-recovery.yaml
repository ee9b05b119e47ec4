# A rack took a recovering reflector for none, so its window stayed full of deletions that the switches had dropped.
seed: 21
topology:
  sites: 3
  reflectors_per_site: 1
  switches: 6
  racks: 6
  segments: 4
  vms: 3000
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 10s
  moves_per_second: 100
  cross_site_moves: 0.5
  churn_per_second: 500
faults:
  - {at: 1s, action: kill, target: {role: reflector, site: 2}, for: 8s, disk: keep}
  - {at: 1100ms, action: kill, target: {role: reflector}, for: 3s, disk: keep}
