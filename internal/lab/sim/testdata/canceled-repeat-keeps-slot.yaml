# A repeat that was canceled during an outage of the reflectors kept its slot of the rack's window.
seed: 21
topology:
  sites: 3
  reflectors_per_site: 1
  switches: 6
  racks: 6
  segments: 4
  vms: 900
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 10s
  moves_per_second: 600
  cross_site_moves: 0.5
faults:
  - {at: 1s, action: kill, target: {role: reflector, site: 2}, for: 8s, disk: keep}
  - {at: 1100ms, action: kill, target: {role: reflector}, for: 3s, disk: keep}
