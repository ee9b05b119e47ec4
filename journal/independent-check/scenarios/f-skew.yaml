seed: 41
topology: {sites: 3, reflectors_per_site: 1, switches: 18, racks: 36, links_per_rack: [2, 3], segments: 20, vms: 2000, unmanaged_vms: 1, site_rtt: 20ms, address_timeout: 10s}
load: {duration: 25s, moves_per_second: 400, move_zipf: 1.2, cross_site_moves: 0.5, racing_moves: 0.5, churn_per_second: 20, unicast_pps: 1000, broadcast_pps: 20}
faults:
  - {at: 0s, action: clock_skew, target: {role: switch, count: 6}, offset: 1h}
  - {at: 2s, action: clock_skew, target: {role: reflector, index: 0}, offset: -24h, for: 15s}
  - {at: 3s, action: clock_skew, target: {role: rack, count: 10}, offset: -30s, for: 5s}
  - {at: 5s, action: kill, target: {role: switch, count: 3}, for: 1s, repeat: 4, every: 4s}
  - {at: 8s, action: kill, target: {role: reflector, index: 0}, for: 1s, disk: empty}
  - {at: 12s, action: clock_skew, target: {role: any, site: 1}, offset: 5s, for: 2s, repeat: 3, every: 3s}
  - {at: 20s, action: kill, target: {role: reflector}, for: 1s}
