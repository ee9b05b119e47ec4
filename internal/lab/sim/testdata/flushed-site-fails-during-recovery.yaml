# A site failed after it had answered a recovering reflector, and the round waited another recovery_timeout for it.
seed: 1009426
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 12
    links_per_rack: [2, 2]
    segments: 34
    vms: 189
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 28
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 339ms
      action: kill
      target: {role: reflector, site: 0}
      for: 987ms
      disk: corrupt
    - at: 458ms
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 872ms
      repeat: 3
      every: 1.928s
      delay: 415ms
    - at: 635ms
      action: pause
      target: {role: switch, rack: 10, df: true}
      for: 4.2s
      repeat: 2
      every: 3.78s
    - at: 645ms
      action: link_down
      target: {role: link, rack: 8, count: 1}
    - at: 4.083s
      action: partition
      target: {role: any, site: 1}
      for: 3.046s
      plane: all
      one_way: true
    - at: 4.921s
      action: link_down
      target: {role: link, rack: 8, df: true}
      for: 720ms
