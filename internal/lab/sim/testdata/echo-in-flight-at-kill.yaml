# An echo reply from just before a kill counted as proof that an unreachable switch works.
seed: 212623
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 7
    racks: 8
    links_per_rack: [1, 2]
    segments: 8
    vms: 161
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 39ms
load:
    duration: 6s
    moves_per_second: 28
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 73ms
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 710ms
    - at: 96ms
      action: impair
      target: {role: switch, rack: 4, df: true}
      delay: 3ms
      loss: 0.01
      reorder: 0.5
    - at: 1.007s
      action: pause
      target: {role: reflector, index: [4, 2]}
      for: 2.038s
    - at: 2.14s
      action: kill
      target: {role: switch, rack: 4, df: true}
      for: 1.358s
      disk: corrupt
    - at: 2.803s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 3.516s
      offset: -10m19.678s
    - at: 5.801s
      action: link_blackhole
      target: {role: rack, site: 0, count: 2}
      for: 706ms
      direction: to_switch
