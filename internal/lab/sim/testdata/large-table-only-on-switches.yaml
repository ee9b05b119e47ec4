# An empty reflector beyond a partition served with at most 16,384 of each switch's addresses.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 8, links_per_rack: [2, 2], segments: 20, vms: 40000, site_affinity: 0, unmanaged_vms: 0, site_rtt: 20ms}
load: {duration: 6s, moves_per_second: 40, cross_site_moves: 0.5, unicast_pps: 5, broadcast_pps: 5}
faults:
  - {at: 200ms, action: partition, target: {role: any, site: 1}, for: 5s}
  - {at: 500ms, action: kill, target: {role: reflector, site: 1}, for: 300ms, disk: empty}
  - {at: 1s, action: kill, target: {role: switch, site: 1, count: 1}, for: 300ms}
