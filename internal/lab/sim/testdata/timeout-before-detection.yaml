# The checker rejected the timeout of a later stay that was sent before its switch had detected an isolation.
seed: 4005314
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 12
    links_per_rack: [2, 2]
    segments: 25
    vms: 126
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 1.127s
    tombstone_retention: 10m0s
    segment_hold_down: 302ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 56
    move_zipf: 1.2
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 1.165s
      action: partition
      target: {role: any, index: [0]}
      for: 2.5s
      plane: all
    - at: 1.674s
      action: kill
      target: {role: switch, index: [3, 4]}
      for: 113ms
      repeat: 1
      every: 62ms
      disk: corrupt
    - at: 2.507s
      action: link_blackhole
      target: {role: rack, site: 0}
      for: 82ms
      repeat: 1
      every: 74ms
      direction: to_rack
    - at: 3.095s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.459s
    - at: 3.134s
      action: impair
      target: {role: reflector, index: [0]}
      for: 1.035s
      delay: 143ms
      jitter: 3ms
      loss: 1
