# A VM returned within one announcement period, and lost to the claim from beyond a partition.
seed: 71
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], segments: 2, vms: 24, unmanaged_vms: 1, site_rtt: 20ms}
load: {duration: 5s, moves_per_second: 20, move_zipf: 1, cross_site_moves: 0.5, racing_moves: 0.5}
faults:
  - {at: 500ms, action: partition, target: {role: any, site: 1}, for: 1500ms}
  - {at: 2500ms, action: pause, target: {role: switch, count: 1}, for: 120ms, repeat: 8, every: 300ms}
