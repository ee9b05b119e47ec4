# A reply that a pause of 50 ms had delayed beyond 450 ms was discarded, and its tunnel failed without a fault.
seed: 23
topology: {sites: 3, reflectors_per_site: 2, switches: 8, racks: 12, segments: 10, vms: 150, site_rtt: 400ms}
load: {duration: 5s, moves_per_second: 20, unicast_pps: 20, broadcast_pps: 5}
