seed: 51
topology: {sites: 4, reflectors_per_site: 2, switches: 32, racks: 64, links_per_rack: [2, 4], segments: 150, vms: 20000, segment_size_zipf: 0.8, site_affinity: 0.8, unmanaged_vms: 0.5, site_rtt: 80ms}
load: {duration: 25s, moves_per_second: 200, move_zipf: 0.8, cross_site_moves: 0.3, racing_moves: 0.2, churn_per_second: 20, unicast_pps: 1500, broadcast_pps: 20}
faults:
  - {at: 1s, action: impair, target: {role: any}, delay: 10ms, jitter: 10ms, loss: 0.01, reorder: 0.1, for: 12s}
  - {at: 3s, action: link_blackhole, target: {role: link, count: 2}, for: 2s, repeat: 5, every: 4s}
  - {at: 6s, action: kill, target: {role: switch, rack: 2, df: true}, for: 2s}
  - {at: 9s, action: kill, target: {role: reflector, site: 1, count: 1}, for: 2s, disk: old}
  - {at: 14s, action: impair, target: {role: reflector, site: 0, count: 1}, delay: 2s, for: 5s}
  - {at: 16s, action: impair, target: {role: switch, count: 2}, loss: 0.3, for: 4s}
  - {at: 21s, action: impair, target: {role: link, rack: 3}, delay: 20ms, jitter: 30ms, reorder: 0.5, for: 3s}
