# A restarted switch bridged a partition, and returned nothing to the empty side because its first table was not in effect yet.
seed: 11700931
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 6
    racks: 4
    links_per_rack: [2, 2]
    segments: 27
    vms: 108
    site_affinity: 0.8
    large_racks: {count: 1, vms: 27}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 3.708s
    tombstone_retention: 10m0s
    segment_hold_down: 16ms
load:
    duration: 12s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 6.417s
      action: kill
      target: {role: any, site: 1}
      for: 3.075s
      repeat: 1
      every: 7.182s
      disk: corrupt
    - at: 9.042s
      action: partition
      target: {role: any, site: 0}
      for: 3.741s
      from: {role: any, index: [1]}
      plane: control
      one_way: true
