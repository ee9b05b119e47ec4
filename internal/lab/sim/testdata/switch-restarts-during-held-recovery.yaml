# A switch restarted while a recovery awaited its rack. It got no marker, so it never raised its links.
seed: 72013884
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 6
    links_per_rack: [1, 4]
    segments: 29
    vms: 196
    segment_size_zipf: 0.8
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.131s
    segment_hold_down: 13ms
    recovery_timeout: 3s
load:
    duration: 30s
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 2.549s
      action: partition
      target: {role: any, site: 0}
      for: 763ms
      from: {role: switch, rack: 1, count: 1}
      plane: data
    - at: 3.672s
      action: partition
      target: {role: reflector, index: [0]}
      for: 1.469s
      from: {role: any, rack: 1, count: 1}
      plane: control
      one_way: true
    - at: 7.787s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 5.039s
    - at: 7.952s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 3.262s
      repeat: 4
      every: 1.688s
      disk: keep
    - at: 15.003s
      action: impair
      target: {role: switch, rack: 5, count: 1}
      for: 943ms
      delay: 119ms
      reorder: 0.5
    - at: 15.342s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 4.786s
      disk: keep
    - at: 15.343s
      action: impair
      target: {role: switch, rack: 1, count: 1}
      for: 592ms
      delay: 3ms
      loss: 0.2
      reorder: 0.5
    - at: 15.959s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 2s
      repeat: 3
      every: 2.432s
      plane: control
    - at: 17.568s
      action: partition
      target: {role: switch, index: [3, 2]}
      for: 125ms
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 17.837s
      action: impair
      target: {role: link, site: 0, count: 1}
      for: 535ms
      delay: 20ms
      jitter: 5ms
      reorder: 0.5
    - at: 17.958s
      action: pause
      target: {role: switch, count: 2}
      for: 26ms
    - at: 18.042s
      action: kill
      target: {role: reflector, rack: 5}
      for: 7.136s
      disk: old
    - at: 18.043s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 3.603s
      direction: to_switch
    - at: 18.324s
      action: partition
      target: {role: any, site: 0}
      for: 6.634s
      from: {role: any, site: 0, count: 1}
      plane: all
      one_way: true
    - at: 19.167s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 651ms
      from: {role: switch, index: [6]}
      plane: control
    - at: 19.808s
      action: partition
      target: {role: any, rack: 1, count: 1}
      for: 2.243s
      from: {role: switch, site: 0}
      plane: control
    - at: 23.362s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 2.093s
      direction: both
    - at: 23.582s
      action: kill
      target: {role: any, count: 1}
      for: 789ms
      repeat: 4
      every: 964ms
      disk: old
    - at: 24.256s
      action: link_down
      target: {role: rack, count: 1}
      for: 3.977s
    - at: 26.254s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 550ms
      disk: corrupt
    - at: 26.28s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 2.27s
      disk: old
