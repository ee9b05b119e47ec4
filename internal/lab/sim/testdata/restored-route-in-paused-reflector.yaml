# After the loss of every copy, a restored route waited in paused reflectors while a switch of the other site joined.
seed: 2
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 6, links_per_rack: [1, 2], segments: 12, vms: 60, site_affinity: 0.8, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 2s, moves_per_second: 150, cross_site_moves: 0.5, unicast_pps: 5, broadcast_pps: 5}
faults:
  - {at: 500ms, action: kill, target: {role: any}, for: 100ms, disk: empty}
  - {at: 1050ms, action: pause, target: {role: reflector, site: 0}, for: 500ms}
