# One tenant's burst, at 4 times the rate of the whole fabric, is streamed while VMs move. The rate is scaled from 5,000 to 50 per second.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 12, segments: 4, vms: 200, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 5s, moves_per_second: 20}
faults:
  - {at: 1s, action: burst, target: {role: rack}, creations_per_second: 200, segment: 1, for: 3s}
timers: [{name: CreationRate, factor: 0.01}, {name: CreationPeerCount, factor: 0.001}]
