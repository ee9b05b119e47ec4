seed: 92002443
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 3
    links_per_rack: [1, 2]
    segments: 2
    vms: 32
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 4.664s
    tombstone_retention: 1.302s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 24
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 175ms
      action: drain
      target: {role: switch, count: 1}
      for: 1.266s
    - at: 3.546s
      action: partition
      target: {role: any, site: 0}
      for: 1.669s
      from: {role: switch, rack: 0}
      plane: control
      one_way: true
    - at: 4.396s
      action: impair
      target: {role: reflector}
      for: 2.03s
      delay: 57ms
      loss: 1
