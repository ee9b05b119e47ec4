# A resumed reflector waited 1.4 s for unreachable peers before it served.
seed: 87
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 5
    links_per_rack: [2, 2]
    segments: 12
    vms: 114
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 28}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.232s
      action: pause
      target: {role: reflector, rack: 0}
      for: 1.341s
    - at: 2.348s
      action: partition
      target: {role: reflector, index: [0]}
      for: 2.064s
      from: {role: any, rack: 2}
      plane: all
