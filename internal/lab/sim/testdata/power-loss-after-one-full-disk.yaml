# One of two reflectors has a full disk, so the other acknowledges alone. Every node then restarts, the former one first.
seed: 1
topology: {sites: 1, reflectors_per_site: 2, switches: 4, racks: 6, links_per_rack: [2, 2], segments: 4, vms: 60, unmanaged_vms: 0.5}
load: {duration: 10s, moves_per_second: 30, churn_per_second: 10, unicast_pps: 5, broadcast_pps: 5}
faults:
  - {at: 200ms, action: full_disk, target: {role: reflector, index: [1]}, for: 6s}
  - {at: 4900ms, action: link_down, target: {role: rack}, for: 3s}
  - {at: 5s, action: kill, target: {role: switch}, for: 500ms}
  - {at: 5s, action: kill, target: {role: reflector, index: [1]}, for: 300ms, disk: keep}
  - {at: 5s, action: kill, target: {role: reflector, index: [0]}, for: 1500ms, disk: keep}
