# A switch restarts, and others join, in tenant segments of 1.5 million addresses. Racks have one link, and those of the restarted switch 2,500 VMs each.
# For 70,000 addresses, set vms to 140000 and large_racks.vms to 3125.
seed: 1
topology:
  {sites: 2, reflectors_per_site: 2, switches: 48, racks: 48, links_per_rack: [1, 1], segments: 2, vms: 3000000, large_racks: {count: 32, vms: 92500},
   segment_size_zipf: 0, site_affinity: 1, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 12s, moves_per_second: 20, move_zipf: 0.8, cross_site_moves: 0.3, unicast_pps: 500}
faults:
  - {at: 1s, action: kill, target: {role: switch, rack: 40}, for: 1s}
  - {at: 9s, action: kill, target: {role: switch, rack: 42}, for: 1s}
