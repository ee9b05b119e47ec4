seed: 16111571
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 8
    links_per_rack: [2, 2]
    segments: 1
    vms: 400
    large_racks: {count: 2, vms: 100}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 100ms
    address_timeout: 6s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 8s
    move_zipf: 0.8
    cross_site_moves: 1
    unicast_pps: 50
    broadcast_pps: 10
faults:
    - at: 1.25s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 450ms
      repeat: 1
      every: 1s
      plane: data
      one_way: true
    - at: 1.45s
      action: impair
      target: {role: switch, rack: 0}
      for: 700ms
      delay: 100ms
      loss: 0.01
