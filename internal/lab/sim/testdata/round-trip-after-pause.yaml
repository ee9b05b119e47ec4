# The first reply of a resumed switch inflated the round trip, which delayed the next detection.
seed: 8010500
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [2, 4]
    segments: 8
    vms: 32
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 3.839s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 234ms
      action: partition
      target: {role: reflector, count: 2}
      for: 261ms
      plane: control
    - at: 246ms
      action: partition
      target: {role: switch, rack: 1, count: 1}
      for: 71ms
      from: {role: switch, rack: 1, count: 1}
      plane: control
    - at: 743ms
      action: pause
      target: {role: any, index: [2, 3]}
      for: 680ms
      repeat: 3
      every: 1.017s
    - at: 1.432s
      action: impair
      target: {role: reflector, site: 1}
      for: 2.785s
      delay: 94ms
      jitter: 110ms
      loss: 0.2
