seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 6, links_per_rack: [2, 3], segments: 4, vms: 200, unmanaged_vms: 0.5, site_rtt: 280ms}
load: {duration: 8s, moves_per_second: 30, cross_site_moves: 0.3, churn_per_second: 3, unicast_pps: 50, broadcast_pps: 10}
faults:
  - {at: 2s, action: kill, target: {role: reflector, site: 0}, for: 4s}
