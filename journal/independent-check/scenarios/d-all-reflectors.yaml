seed: 21
topology: {sites: 4, reflectors_per_site: 2, switches: 48, racks: 96, links_per_rack: [2, 4], segments: 300, vms: 60000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 1, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 30s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 2000, broadcast_pps: 20}
faults:
  - {at: 2s, action: kill, target: {role: reflector}, for: 4s, disk: empty}
  - {at: 3s, action: link_down, target: {role: link, rack: 0, df: true}, for: 6s}
  - {at: 14s, action: kill, target: {role: reflector}, for: 3s, disk: old}
  - {at: 15s, action: kill, target: {role: switch, rack: 0, count: 1}, for: 1s}
  - {at: 24s, action: pause, target: {role: reflector}, for: 4s}
