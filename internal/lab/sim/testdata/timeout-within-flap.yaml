# A rack timed out during a link failure that was too short for it to announce its VMs again.
seed: 500
topology: {sites: 2, reflectors_per_site: 2, switches: 8, racks: 10, links_per_rack: [1, 4], segments: 12, vms: 200, segment_size_zipf: 0.8, site_affinity: 0.5, unmanaged_vms: 0.5, site_rtt: 20ms, address_timeout: 500ms}
load: {duration: 6s, moves_per_second: 30, move_zipf: 0.8, cross_site_moves: 0.3, racing_moves: 0.1, churn_per_second: 15, unicast_pps: 30, broadcast_pps: 10}
faults:
- {at: 1s, action: pause, target: {role: any, count: 2}, for: 700ms, repeat: 4, every: 1s}
- {at: 1s, action: link_down, target: {role: rack, count: 1}, for: 700ms, repeat: 4, every: 1s}
