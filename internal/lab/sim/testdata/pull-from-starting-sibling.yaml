# A starting reflector reaches a serving one only through its starting sibling.
seed: 20067171
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 12
    links_per_rack: [1, 2]
    segments: 31
    vms: 126
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 2.342s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 937ms
      action: partition
      target: {role: any, site: 1}
      for: 5.242s
      repeat: 1
      every: 4.62s
      from: {role: reflector, count: 1}
      plane: control
      one_way: true
    - at: 2.653s
      action: kill
      target: {role: any, site: 0}
      for: 20ms
      disk: old
