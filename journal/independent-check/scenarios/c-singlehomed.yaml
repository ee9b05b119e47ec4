seed: 11
topology: {sites: 3, reflectors_per_site: 2, switches: 30, racks: 60, links_per_rack: [1, 4], segments: 100, vms: 20000, segment_size_zipf: 1.2, site_affinity: 0.5, large_racks: {count: 2, vms: 5000}, unmanaged_vms: 0.5, import: all, site_rtt: 30ms, address_timeout: 5s}
load: {duration: 25s, moves_per_second: 200, move_zipf: 1.1, cross_site_moves: 0.4, racing_moves: 0.2, churn_per_second: 30, unicast_pps: 1500, broadcast_pps: 30}
faults:
  - {at: 2s, action: link_down, target: {role: link, rack: 0}, for: 7s}
  - {at: 3s, action: kill, target: {role: switch, site: 1, count: 3}, for: 8s}
  - {at: 5s, action: link_blackhole, target: {role: link, site: 2, count: 4}, for: 2s, direction: to_switch, repeat: 4, every: 3s}
  - {at: 12s, action: kill, target: {role: reflector, site: 0}, for: 2s, disk: old}
  - {at: 15s, action: evacuate, target: {role: rack, index: 1}, moves_per_second: 500}
  - {at: 18s, action: pause, target: {role: any, count: 4}, for: 3s}
