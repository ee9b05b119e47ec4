# A reflector shortened a timeout by its own absence, although the starting switch had had a chain through another one.
seed: 2012342
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [2, 2]
    segments: 24
    vms: 138
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 34}
    unmanaged_vms: 0.5
    import: all
    address_timeout: 3.825s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 38ms
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 1.276s
      plane: control
    - at: 686ms
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 2.379s
      disk: keep
    - at: 1.009s
      action: partition
      target: {role: any, site: 2}
      for: 2.677s
      plane: all
      one_way: true
