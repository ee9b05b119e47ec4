# The timeout of a deleted VM started again whenever its rack's designated forwarder changed.
seed: 1027
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 7
    racks: 5
    links_per_rack: [1, 2]
    segments: 42
    vms: 168
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5.705s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 8
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 988ms
      action: drain
      target: {role: switch, rack: 1, df: true}
    - at: 1.006s
      action: link_blackhole
      target: {role: rack, index: [4]}
      for: 20ms
      repeat: 2
      every: 25ms
      direction: to_switch
    - at: 1.656s
      action: drain
      target: {role: switch, count: 2}
      for: 2.863s
    - at: 1.871s
      action: kill
      target: {role: switch, index: [6, 1]}
      for: 471ms
      disk: keep
    - at: 4.369s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 1.12s
      repeat: 4
      every: 2.54s
      direction: to_rack
    - at: 5.664s
      action: pause
      target: {role: switch, rack: 3, df: true}
      for: 1.184s
