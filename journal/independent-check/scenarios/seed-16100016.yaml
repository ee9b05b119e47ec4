seed: 16100016
topology:
    sites: 4
    reflectors_per_site: 3
    switches: 16
    racks: 8
    links_per_rack: [2, 4]
    segments: 30
    vms: 1500
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 60ms
    address_timeout: 3s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 25s
    moves_per_second: 80
    cross_site_moves: 0.1
    racing_moves: 0.05
    broadcast_pps: 10
faults:
    - at: 4.875s
      action: impair
      target: {role: any, site: 2}
      delay: 100ms
      jitter: 20ms
      loss: 0.01
      reorder: 0.1
    - at: 12.289s
      action: impair
      target: {role: reflector, site: 3, count: 1}
      for: 3s
      repeat: 1
      every: 500ms
      delay: 5ms
      jitter: 5ms
      loss: 1
