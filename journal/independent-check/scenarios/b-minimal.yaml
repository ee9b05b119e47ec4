seed: 7
topology: {sites: 1, reflectors_per_site: 1, switches: 2, racks: 2, links_per_rack: [2, 2], segments: 1, vms: 10, unmanaged_vms: 0.5}
load: {duration: 10s, moves_per_second: 20, racing_moves: 0.3, churn_per_second: 2, unicast_pps: 200, broadcast_pps: 20}
faults:
  - {at: 1s, action: kill, target: {role: reflector}, for: 2s, disk: empty}
  - {at: 4s, action: link_down, target: {role: link, rack: 0, index: 0}, for: 1s}
  - {at: 6s, action: pause, target: {role: switch, rack: 1, df: true}, for: 1s}
  - {at: 8s, action: drain, target: {role: switch, index: 0}}
