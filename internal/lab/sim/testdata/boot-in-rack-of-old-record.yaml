# A VM booted in the rack of its old record, and lost to the claim from beyond a partition.
seed: 52
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], segments: 3, vms: 40, unmanaged_vms: 0.5, site_rtt: 10ms, address_timeout: 2s}
load: {duration: 6s, moves_per_second: 5, cross_site_moves: 0.5, churn_per_second: 2}
faults:
  - {at: 500ms, action: partition, target: {role: any, site: 1}, for: 5s}
