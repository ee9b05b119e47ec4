# A VM returned briefly within a second of its last claim, and timed out too early after that.
seed: 2400517
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 3
    links_per_rack: [2, 2]
    segments: 12
    vms: 48
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: all
    address_timeout: 2.626s
    tombstone_retention: 1.139s
    segment_hold_down: 33ms
load:
    duration: 4s
    moves_per_second: 42
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 60ms
      action: partition
      target: {role: switch, rack: 2}
      for: 3.981s
      repeat: 2
      every: 3.217s
      plane: all
    - at: 189ms
      action: impair
      target: {role: any, rack: 1, count: 1}
      for: 2s
      delay: 450ms
      jitter: 17ms
      loss: 0.2
      reorder: 0.05
    - at: 880ms
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 2s
      disk: keep
    - at: 1.466s
      action: partition
      target: {role: any, site: 0}
      from: {role: any, site: 1, count: 1}
      plane: control
