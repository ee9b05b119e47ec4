# A switch was killed while it learned a rack's unmanaged VMs, whose last rounds went to its link.
seed: 9099
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 13
    links_per_rack: [2, 4]
    segments: 19
    vms: 160
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    address_timeout: 5m0s
    tombstone_retention: 1.012s
    segment_hold_down: 27ms
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 16
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 2.164s
      action: kill
      target: {role: any}
      for: 1.773s
      disk: empty
    - at: 3.968s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 2.224s
      plane: data
    - at: 4.416s
      action: kill
      target: {role: switch, count: 2}
      for: 1.518s
      disk: empty
    - at: 5.413s
      action: clock_skew
      target: {role: any}
      offset: 376ms
