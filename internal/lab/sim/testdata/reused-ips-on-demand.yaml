# IPs pass between VMs while switches look them up. In 0.4 a lookup announced a deleted VM.
seed: 4
topology: {sites: 1, reflectors_per_site: 2, switches: 6, racks: 8, segments: 2, segments_per_network: [2, 2], vms: 200, unmanaged_vms: 0.7, import: on_demand, lookup_threshold: 4}
load: {duration: 8s, moves_per_second: 5, ip_reuses_per_second: 20}
