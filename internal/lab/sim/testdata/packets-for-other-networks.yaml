# Guests send to the IPs of VMs in other networks, whose prefixes equal those of their own. No such packet arrives, also at a cut-off switch.
seed: 1
topology: {sites: 1, reflectors_per_site: 1, switches: 4, racks: 4, segments: 6, segments_per_network: [2, 2], vms: 40}
load: {duration: 4s, moves_per_second: 5, unicast_pps: 20, routed_unicast: 0.5, cross_network_pps: 100}
faults:
  - {at: 2s, action: pause, target: {role: reflector}, for: 1500ms}
