seed: 81
topology: {sites: 5, reflectors_per_site: 1, switches: 23, racks: 17, links_per_rack: [1, 4], segments: 500, vms: 700, segment_size_zipf: 2, site_affinity: 1, unmanaged_vms: 0.9, site_rtt: 150ms, address_timeout: 2s}
load: {duration: 15s, moves_per_second: 100, cross_site_moves: 1, racing_moves: 1, churn_per_second: 100, unicast_pps: 500, broadcast_pps: 50}
faults:
  - {at: 1s, action: kill, target: {role: reflector, index: [0, 1]}}
  - {at: 3s, action: kill, target: {role: switch, count: 2}}
  - {at: 5s, action: pause, target: {role: switch, count: 1}}
  - {at: 7s, action: link_blackhole, target: {role: link, count: 3}, direction: to_rack}
  - {at: 9s, action: evacuate, target: {role: rack, site: 2}, moves_per_second: 100}
