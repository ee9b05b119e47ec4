# A reflector with unread mesh input let a tombstone be collected, and then passed on the location before it.
seed: 12374
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 12
    links_per_rack: [2, 4]
    segments: 35
    vms: 140
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.52s
    segment_hold_down: 229ms
load:
    duration: 5s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 32
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 723ms
      action: impair
      target: {role: link, rack: 5, index: [1]}
      for: 766ms
      repeat: 2
      every: 921ms
      delay: 175ms
      jitter: 78ms
      loss: 0.2
saturation:
    - at: 579ms
      for: 2.571s
      run_queue: 6
      max_mesh_lag: 3s
