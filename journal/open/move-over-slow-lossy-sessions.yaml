# With 90 ms of delay and 5% loss on every node, a move waits for a new session or for TCP retransmissions (K59).
seed: 3
topology: {sites: 2, reflectors_per_site: 1, switches: 12, racks: 12, links_per_rack: [2, 2], segments: 20, vms: 60, import: local, site_rtt: 60ms, unmanaged_vms: 0}
load: {duration: 8s, moves_per_second: 100, cross_site_moves: 0.5}
faults:
  - {at: 500ms, action: impair, target: {role: any}, for: 7s, delay: 90ms, loss: 0.05}
