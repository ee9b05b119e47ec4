# The checker let 6% loss excuse a reflector that serves without catching up.
seed: 910000001
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], segments: 2, vms: 40, unmanaged_vms: 0.5, site_rtt: 2ms}
load: {duration: 5s, moves_per_second: 30, cross_site_moves: 0.5, churn_per_second: 40, unicast_pps: 20, broadcast_pps: 5}
faults:
  - {at: 1s, action: impair, target: {role: reflector, index: [0]}, for: 4s, loss: 0.06}
  - {at: 2s, action: kill, target: {role: reflector, index: [0]}, for: 500ms, disk: empty}
