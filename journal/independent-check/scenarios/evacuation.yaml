seed: 16300001
topology: {sites: 6, reflectors_per_site: 2, switches: 120, racks: 240, links_per_rack: [2, 4], segments: 700, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, large_racks: {count: 2, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 25s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 5000, broadcast_pps: 20}
faults:
  - {at: 2s, action: evacuate, target: {role: rack, index: 0}, moves_per_second: 2000}
  - {at: 3s, action: kill, target: {role: reflector, site: 0}, for: 1s, disk: empty}
  - {at: 5s, action: link_blackhole, target: {role: link, rack: 0, df: true}, direction: to_switch, for: 400ms, repeat: 8, every: 900ms}
  - {at: 6s, action: drain, target: {role: switch, rack: 1, df: true}, for: 6s}
  - {at: 8s, action: kill, target: {role: switch, rack: 1, df: true}, for: 2s}
  - {at: 15s, action: clock_skew, target: {role: any, site: 1}, offset: -10m}
  - {at: 16s, action: kill, target: {role: any, site: 1}, for: 1s, disk: old}
