# A broadcast is not retransmitted, so 5% loss takes consecutive ones of a sparse flow (K55).
seed: 2
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 6, links_per_rack: [2, 2], segments: 2, vms: 60, import: all}
load: {duration: 60s, broadcast_pps: 1}
faults:
  - {at: 500ms, action: impair, target: {role: switch}, for: 59s, loss: 0.05}
