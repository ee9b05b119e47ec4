# A lossy reflector's late record listed a killed switch again for 96 ms.
seed: 14050959
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 8
    racks: 12
    links_per_rack: [2, 2]
    segments: 16
    vms: 176
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 44}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 2.782s
    tombstone_retention: 10m0s
    segment_hold_down: 2.645s
load:
    duration: 6s
    moves_per_second: 60
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 1.13s
      action: impair
      target: {role: reflector, site: 0}
      for: 3.385s
      delay: 108ms
      jitter: 5ms
      reorder: 0.5
    - at: 1.202s
      action: impair
      target: {role: reflector, rack: 1, count: 1}
      for: 3s
      delay: 25ms
      jitter: 1ms
      loss: 0.5
    - at: 1.54s
      action: kill
      target: {role: switch, index: [7, 0]}
      for: 3s
      disk: keep
    - at: 4.345s
      action: partition
      target: {role: switch, rack: 10}
      for: 1.605s
      repeat: 1
      every: 3.602s
      from: {role: reflector}
      plane: control
    - at: 5.325s
      action: kill
      target: {role: reflector, index: [0]}
      for: 1.932s
      disk: old
