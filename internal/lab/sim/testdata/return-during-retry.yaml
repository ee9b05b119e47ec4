# A VM returned while a retry of its first visit held an older number.
seed: 5
topology: {sites: 2, switches: 6, racks: 8, segments: 2, vms: 24, unmanaged_vms: 1, site_rtt: 30ms}
load: {duration: 4s, moves_per_second: 500, cross_site_moves: 0.3, racing_moves: 0.3}
faults:
  - {at: 500ms, action: pause, target: {role: reflector, index: 0}, for: 3s}
  - {at: 100ms, action: impair, target: {role: any, count: 4}, delay: 10ms, jitter: 15ms, for: 3500ms}
