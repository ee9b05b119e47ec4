# A session that resumed behind a long delay kept its earlier round trip, and its late view counted.
seed: 6132
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [1, 4]
    segments: 14
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.88s
    tombstone_retention: 1.351s
    segment_hold_down: 32ms
load:
    duration: 4s
    moves_per_second: 60
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 81ms
      action: impair
      target: {role: reflector, index: [3, 0]}
      for: 2.817s
      delay: 289ms
      reorder: 0.05
    - at: 2.416s
      action: pause
      target: {role: switch, site: 1}
      for: 726ms
    - at: 1.51s
      action: partition
      target: {role: reflector, index: [1]}
      for: 469ms
      from: {role: switch, index: [1]}
      plane: control
