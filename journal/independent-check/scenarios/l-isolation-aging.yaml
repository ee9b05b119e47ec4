seed: 101
topology: {sites: 2, reflectors_per_site: 2, switches: 16, racks: 32, links_per_rack: [1, 3], segments: 60, vms: 8000, unmanaged_vms: 0.7, site_rtt: 20ms, address_timeout: 3s}
load: {duration: 25s, moves_per_second: 150, move_zipf: 0.8, cross_site_moves: 0.3, racing_moves: 0.1, churn_per_second: 30, unicast_pps: 1500, broadcast_pps: 30}
faults:
  - {at: 2s, action: partition, target: {role: switch, site: 0}, plane: control, from: {role: reflector}, for: 10s}
  - {at: 5s, action: link_down, target: {role: link, site: 0, count: 3}, for: 2s}
  - {at: 6s, action: kill, target: {role: switch, site: 1, count: 1}, for: 2s}
  - {at: 14s, action: partition, target: {role: switch}, plane: control, for: 8s}
  - {at: 16s, action: pause, target: {role: switch, rack: 3, df: true}, for: 2s}
