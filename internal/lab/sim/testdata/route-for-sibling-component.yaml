# A VM left before the sibling in the other component had probed it.
seed: 154446
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 7
    racks: 13
    links_per_rack: [2, 2]
    segments: 37
    vms: 182
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 45}
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 1.195s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 4.622s
      delay: 99ms
    - at: 1.376s
      action: partition
      target: {role: any, rack: 11}
      for: 4.319s
      plane: control
      one_way: true
