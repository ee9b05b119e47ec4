seed: 71
topology: {sites: 12, reflectors_per_site: 2, switches: 150, racks: 300, links_per_rack: [2, 4], segments: 900, vms: 180000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 3, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 30s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 5000, broadcast_pps: 20}
faults:
  - {at: 2s, action: kill, target: {role: any, site: 3}, for: 3s, disk: empty}
  - {at: 4s, action: link_down, target: {role: link, rack: 0, count: 1}, for: 5s}
  - {at: 10s, action: partition, target: {role: any, site: 5}, for: 5s}
  - {at: 12s, action: evacuate, target: {role: rack, rack: 1}, moves_per_second: 1000, for: 10s}
  - {at: 18s, action: kill, target: {role: reflector, count: 12}, for: 2s, disk: old}
  - {at: 24s, action: pause, target: {role: switch, count: 15}, for: 3s}
