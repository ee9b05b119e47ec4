# A repeated earlier deletion let a stream behind the floor bring back the later stays.
seed: 7101166
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 10
    links_per_rack: [1, 4]
    segments: 15
    vms: 100
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 25}
    import: all
    site_rtt: 20ms
    address_timeout: 3.096s
    tombstone_retention: 1.097s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 12
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 1.04s
      action: pause
      target: {role: reflector, rack: 5, count: 1}
      for: 2.749s
    - at: 1.166s
      action: partition
      target: {role: switch, rack: 0}
      for: 2.15s
      plane: all
    - at: 1.383s
      action: partition
      target: {role: any, site: 0}
      for: 166ms
      from: {role: switch, count: 2}
      plane: control
      one_way: true
    - at: 1.673s
      action: kill
      target: {role: any, site: 0}
      for: 1.61s
      disk: keep
