# A timeout's tombstone returned after its VM had been announced again. The lease ended before the acknowledgement, and no probe followed.
seed: 9020973
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 5
    links_per_rack: [1, 2]
    segments: 31
    vms: 126
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 1.522s
    tombstone_retention: 3.324s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 4s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.032s
      action: link_blackhole
      target: {role: rack, rack: 3, count: 1}
      for: 3.385s
      repeat: 1
      every: 4.95s
      direction: to_switch
    - at: 2.975s
      action: link_blackhole
      target: {role: link, rack: 3, index: [0]}
      for: 40ms
      direction: both
    - at: 3.891s
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 998ms
      disk: keep
    - at: 3.903s
      action: impair
      target: {role: reflector, rack: 1, count: 1}
      for: 2.101s
      repeat: 1
      every: 3.004s
      jitter: 7ms
      loss: 0.5
