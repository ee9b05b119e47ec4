seed: 31
topology: {sites: 3, reflectors_per_site: 2, switches: 36, racks: 72, links_per_rack: [2, 4], segments: 200, vms: 30000, segment_size_zipf: 0.8, site_affinity: 0.6, unmanaged_vms: 0.5, site_rtt: 40ms}
load: {duration: 32s, moves_per_second: 200, move_zipf: 0.8, cross_site_moves: 0.3, racing_moves: 0.1, churn_per_second: 20, unicast_pps: 2000, broadcast_pps: 40}
faults:
  - {at: 2s, action: partition, target: {role: any, site: 0}, for: 4s}
  - {at: 8s, action: partition, target: {role: switch, rack: 1, df: true}, plane: control, for: 4s}
  - {at: 9s, action: link_down, target: {role: link, rack: 1, index: 1}, for: 2s}
  - {at: 14s, action: partition, target: {role: switch, site: 1}, from: {role: switch, site: 2}, plane: data, one_way: true, for: 3s}
  - {at: 19s, action: partition, target: {role: reflector, site: 0}, from: {role: reflector, site: 1}, for: 4s}
  - {at: 20s, action: partition, target: {role: switch, count: 4}, from: {role: reflector}, one_way: true, for: 3s}
  - {at: 25s, action: partition, target: {role: reflector}, from: {role: switch, site: 2}, one_way: true, for: 3s}
  - {at: 29s, action: partition, target: {role: switch, rack: 4, df: true}}
