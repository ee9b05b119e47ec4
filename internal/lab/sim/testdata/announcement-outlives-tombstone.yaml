# An announcement waited in a paused switch's socket for longer than its VM's tombstone was kept.
seed: 739
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 8
    links_per_rack: [2, 4]
    segments: 6
    vms: 126
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 2.044s
    tombstone_retention: 1.071s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 32
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 553ms
      action: pause
      target: {role: switch, rack: 5}
      for: 5.43s
      repeat: 2
      every: 5.213s
saturation:
    - at: 584ms
      for: 2.524s
      run_queue: 40
