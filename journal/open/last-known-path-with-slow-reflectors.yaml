# A switch whose reflectors are slow cannot exclude that it is cut off, and sends to a failed attachment as its last resort (K51).
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 8, links_per_rack: [2, 2], segments: 2, vms: 60, import: all}
load: {duration: 4s, unicast_pps: 200}
faults:
  - {at: 200ms, action: impair, target: {role: reflector}, for: 3500ms, delay: 100ms}
  - {at: 900ms, action: partition, target: {role: switch, rack: 0}, plane: control, for: 1200ms}
  - {at: 1s, action: link_blackhole, target: {role: rack, rack: 0}, direction: both, for: 2500ms}
