# A restarted switch deferred a tombstone, and served the older location from another reflector.
seed: 80122
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [2, 4]
    segments: 10
    vms: 40
    segment_size_zipf: 1
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 2.677s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 6
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 756ms
      action: partition
      target: {role: any, site: 0}
      for: 3.31s
      repeat: 2
      every: 2.539s
      from: {role: reflector}
      plane: all
    - at: 2.747s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 3.361s
      disk: corrupt
