# IPs pass between VMs while switches are cut off, and the reflectors restart. In 0.4 the repair announced a deleted VM.
seed: 4
topology: {sites: 1, reflectors_per_site: 2, switches: 6, racks: 8, links_per_rack: [2, 2], segments: 2, segments_per_network: [2, 2], vms: 200, unmanaged_vms: 0.7}
load: {duration: 10s, moves_per_second: 5, ip_reuses_per_second: 20}
faults:
  - {at: 2s, action: partition, target: {role: switch, index: [0, 1, 2]}, from: {role: reflector}, for: 12s}
  - {at: 8s, action: kill, target: {role: reflector}, for: 200ms}
