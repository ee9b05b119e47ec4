seed: 16171854
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 12
    racks: 6
    links_per_rack: [2, 2]
    segments: 1
    vms: 1500
    segment_size_zipf: 0.8
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 25s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    broadcast_pps: 2
faults:
    - at: 2.747s
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 3s
    - at: 5.147s
      action: partition
      target: {role: any, site: 0}
      for: 12s
      repeat: 1
      every: 500ms
      from: {role: any, count: 3}
      plane: all
