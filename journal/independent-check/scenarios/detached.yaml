seed: 16300002
topology: {sites: 6, reflectors_per_site: 2, switches: 120, racks: 240, links_per_rack: [2, 4], segments: 700, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 2, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms, address_timeout: 5s, import: all}
load: {duration: 25s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 5000, broadcast_pps: 20}
faults:
  - {at: 2s, action: link_down, target: {role: link, rack: 0}, for: 9s}
  - {at: 10500ms, action: kill, target: {role: reflector, site: 0, count: 1}, for: 1s, disk: old}
  - {at: 4s, action: partition, target: {role: switch, rack: 1}, plane: control, from: {role: reflector}, for: 12s}
  - {at: 17s, action: pause, target: {role: switch, rack: 1}, for: 6s}
