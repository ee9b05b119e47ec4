# A switch left a tenant segment just after a change that a partitioned reflector had missed.
seed: 2834
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 12
    links_per_rack: [1, 4]
    segments: 39
    vms: 176
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 44}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 23ms
load:
    duration: 5s
    moves_per_second: 30
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 1.549s
      action: impair
      target: {role: rack, rack: 0}
      delay: 12ms
      jitter: 70ms
      loss: 1
    - at: 1.55s
      action: link_down
      target: {role: link, count: 1}
      for: 1.653s
      repeat: 2
      every: 1.825s
    - at: 1.709s
      action: partition
      target: {role: reflector, rack: 2}
      for: 1.601s
      plane: all
      one_way: true
