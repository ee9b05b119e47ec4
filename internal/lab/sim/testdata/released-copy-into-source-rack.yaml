# A cut-off switch dropped a retained copy that a Nack directed to its source rack, although its last known path worked.
seed: 5004554
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 5
    racks: 6
    links_per_rack: [1, 4]
    segments: 22
    vms: 95
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 23}
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 11s
    moves_per_second: 24
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 1s
      action: pause
      target: {role: any, rack: 5, count: 1}
      for: 5.007s
    - at: 1.228s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 7.814s
    - at: 2.591s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 2.34s
      disk: old
    - at: 2.951s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 2.668s
      direction: both
    - at: 3.98s
      action: partition
      target: {role: any, site: 0}
      for: 1.758s
      repeat: 2
      every: 1.722s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 6.015s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 5.568s
