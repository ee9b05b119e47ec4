seed: 91
topology: {sites: 2, reflectors_per_site: 2, switches: 12, racks: 24, segments: 40, vms: 10000, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 25s, moves_per_second: 100, move_zipf: 0.8, cross_site_moves: 0.3, racing_moves: 0.1, churn_per_second: 20, unicast_pps: 1000, broadcast_pps: 20}
faults:
  - {at: 2s, action: kill, target: {role: any}, for: 2s}
  - {at: 8s, action: kill, target: {role: switch}, for: 1s}
  - {at: 13s, action: pause, target: {role: any}, for: 3s}
  - {at: 19s, action: kill, target: {role: any}, for: 1s, disk: old}
