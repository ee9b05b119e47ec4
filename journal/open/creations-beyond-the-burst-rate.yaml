# New addresses arrive faster than a reflector logs even a burst, and reach remote switches only after it (K58). The rate is scaled from 5,000 to 50 per second.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 6, links_per_rack: [2, 2], segments: 2, vms: 60, import: all}
load: {duration: 4s, churn_per_second: 900}
timers: [{name: CreationRate, factor: 0.01}, {name: CreationPeerCount, factor: 0.001}]
