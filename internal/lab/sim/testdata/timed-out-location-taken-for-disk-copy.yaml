# lost_addresses, a false alarm: the disk of reflector-8 precedes a timeout, which reflector-7 has merged.
seed: 100003343
topology:
    sites: 3
    reflectors_per_site: 3
    switches: 8
    racks: 6
    links_per_rack: [1, 4]
    segments: 16
    vms: 160
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 40}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.427s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 37s
    moves_per_second: 30
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 5.991s
      action: partition
      target: {role: any, site: 1}
      for: 5.057s
      repeat: 3
      every: 2.797s
      plane: all
      one_way: true
    - at: 9.99s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 4.258s
      moves_per_second: 20
    - at: 11.098s
      action: kill
      target: {role: reflector, index: [7]}
      for: 1.287s
      disk: empty
    - at: 11.933s
      action: kill
      target: {role: reflector, count: 1}
      for: 776ms
      disk: keep
