# A restarted switch joined a tenant segment, and got the older location that a deferred timeout had kept.
seed: 2080639
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 5
    links_per_rack: [1, 4]
    segments: 9
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 1.181s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 21
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 896ms
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 2.007s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 2.073s
      disk: old
    - at: 2.289s
      action: full_disk
      target: {role: reflector, index: [1, 0]}
      for: 2.542s
    - at: 4.086s
      action: impair
      target: {role: any, count: 2}
      for: 1.243s
      jitter: 108ms
      loss: 0.5
    - at: 4.087s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 15ms
      delay: 676ms
    - at: 4.111s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 5.481s
