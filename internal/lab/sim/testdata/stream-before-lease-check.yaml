# A late switch applied a stream before it had checked its lease.
seed: 1004285
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 5
    racks: 6
    links_per_rack: [2, 2]
    segments: 7
    vms: 95
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 4s
    moves_per_second: 6
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 689ms
      action: link_down
      target: {role: rack, rack: 0}
      for: 51ms
      repeat: 2
      every: 85ms
    - at: 2.009s
      action: impair
      target: {role: link, rack: 2, count: 1}
      for: 1.392s
      repeat: 1
      every: 3.084s
      delay: 1ms
      jitter: 22ms
    - at: 2.033s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.882s
      plane: all
      one_way: true
saturation:
    - at: 1.259s
      for: 1.937s
      run_queue: 40
      max_delay: 120ms
