# On a host with a long run queue, one tenant's creations beyond its share reach remote switches only after its burst. The rate is scaled from 5,000 to 100 per second.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 6, links_per_rack: [2, 2], segments: 2, vms: 60, import: all}
load: {duration: 4s}
faults: [{at: 500ms, action: burst, target: {role: rack}, creations_per_second: 100, for: 3s}]
timers: [{name: CreationRate, factor: 0.02}, {name: CreationPeerCount, factor: 0.001}]
saturation: [{at: 0s, run_queue: 20}]
