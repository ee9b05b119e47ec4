seed: 61
topology: {sites: 2, reflectors_per_site: 3, switches: 16, racks: 32, links_per_rack: [4, 4], segments: 64, vms: 50000, large_racks: {count: 2, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 10ms}
load: {duration: 20s, moves_per_second: 400, move_zipf: 0.8, cross_site_moves: 0.1, racing_moves: 0.05, churn_per_second: 50, unicast_pps: 3000, broadcast_pps: 200}
faults:
  - {at: 1s, action: link_down, target: {role: link, rack: 0, df: true}, for: 100ms, repeat: 40, every: 200ms}
  - {at: 2s, action: pause, target: {role: switch, rack: 1, df: true}, for: 160ms, repeat: 20, every: 400ms}
  - {at: 10s, action: link_down, target: {role: link, rack: 0, index: [0, 1, 2]}, for: 2s}
  - {at: 11s, action: kill, target: {role: reflector, index: 0}, for: 200ms, repeat: 10, every: 500ms, disk: empty}
  - {at: 13s, action: link_down, target: {role: link, rack: 1}, for: 2s}
  - {at: 16s, action: drain, target: {role: switch, rack: 0}, for: 2s}
