seed: 16300003
topology: {sites: 6, reflectors_per_site: 2, switches: 120, racks: 240, links_per_rack: [2, 4], segments: 700, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 2, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 25s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 5000, broadcast_pps: 20}
faults:
  - {at: 1s, action: kill, target: {role: reflector, count: 3}, for: 700ms, disk: empty, repeat: 11, every: 2s}
  - {at: 2s, action: kill, target: {role: switch, count: 6}, for: 1s, repeat: 7, every: 3s}
  - {at: 2500ms, action: link_down, target: {role: link, count: 40}, for: 100ms, repeat: 40, every: 500ms}
  - {at: 4s, action: impair, target: {role: any, site: 2}, delay: 10ms, jitter: 10ms, loss: 0.01, reorder: 0.2, for: 15s}
