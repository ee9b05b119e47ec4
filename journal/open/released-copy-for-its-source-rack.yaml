seed: 82000133
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 6
    links_per_rack: [2, 4]
    segments: 4
    vms: 119
    site_affinity: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 1.449s
    tombstone_retention: 2.414s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 28
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 360ms
      action: partition
      target: {role: switch, count: 2}
      for: 2.485s
      from: {role: switch, index: [4]}
      plane: data
    - at: 1.356s
      action: impair
      target: {role: reflector, count: 1}
      for: 624ms
      jitter: 2ms
      loss: 0.5
    - at: 2.542s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 4.675s
    - at: 2.799s
      action: full_disk
      target: {role: reflector, rack: 3, count: 1}
      for: 724ms
    - at: 3.527s
      action: link_down
      target: {role: switch, index: [2]}
      for: 1.33s
    - at: 3.771s
      action: clock_skew
      target: {role: rack, rack: 0}
      for: 991ms
      offset: 439ms
    - at: 3.92s
      action: kill
      target: {role: reflector, count: 1}
      for: 508ms
      disk: empty
    - at: 3.92s
      action: impair
      target: {role: reflector, index: [0]}
      for: 122ms
      loss: 0.2
    - at: 3.93s
      action: pause
      target: {role: switch, count: 2}
      for: 779ms
    - at: 4.625s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 417ms
      disk: corrupt
    - at: 5.215s
      action: drain
      target: {role: switch, rack: 1, df: true}
      for: 863ms
    - at: 5.948s
      action: link_blackhole
      target: {role: switch, index: [3, 2]}
      for: 6.494s
      direction: to_switch
    - at: 6.155s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 2.648s
      repeat: 3
      every: 1.523s
    - at: 6.771s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 631ms
      direction: both
    - at: 7.475s
      action: pause
      target: {role: any, index: [0, 1]}
      for: 641ms
    - at: 7.569s
      action: pause
      target: {role: switch, rack: 3, count: 1}
      for: 333ms
    - at: 7.997s
      action: partition
      target: {role: any, site: 0}
      for: 326ms
      from: {role: reflector, rack: 0}
      plane: control
    - at: 8.119s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 24ms
      disk: keep
    - at: 8.265s
      action: link_blackhole
      target: {role: link, rack: 3, count: 1}
      for: 1.126s
      direction: both
    - at: 8.326s
      action: pause
      target: {role: reflector, count: 1}
      for: 4.462s
    - at: 8.419s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.246s
    - at: 8.49s
      action: impair
      target: {role: switch, rack: 3, count: 1}
      for: 898ms
      jitter: 161ms
      loss: 1
      reorder: 0.05
    - at: 9.406s
      action: partition
      target: {role: switch, rack: 4}
      for: 7.417s
      plane: control
    - at: 9.648s
      action: partition
      target: {role: any, index: [0]}
      for: 299ms
      plane: data
    - at: 10.105s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 5.095s
      loss: 0.05
      reorder: 0.05
    - at: 10.807s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 1.313s
      disk: keep
    - at: 12.682s
      action: clock_skew
      target: {role: reflector, rack: 0}
      for: 12ms
      offset: -3.958s
    - at: 12.696s
      action: pause
      target: {role: switch, site: 0}
      for: 631ms
      repeat: 2
      every: 574ms
    - at: 12.697s
      action: partition
      target: {role: switch, rack: 4, df: true}
      for: 3.495s
      repeat: 4
      every: 7.05s
      plane: all
      one_way: true
    - at: 13.069s
      action: drain
      target: {role: switch, rack: 4, count: 1}
      for: 2.123s
    - at: 14.772s
      action: partition
      target: {role: any, site: 0}
      for: 1.385s
      plane: control
      one_way: true
    - at: 15.051s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 6.405s
    - at: 15.2s
      action: kill
      target: {role: reflector, rack: 2}
      for: 463ms
      repeat: 3
      every: 1.385s
      disk: keep
    - at: 15.313s
      action: link_down
      target: {role: switch, index: [5, 6]}
      for: 14ms
    - at: 15.809s
      action: clock_skew
      target: {role: rack, count: 1}
      for: 6.61s
      offset: -6.536s
    - at: 16.798s
      action: link_blackhole
      target: {role: link, rack: 4}
      for: 24ms
      direction: to_rack
    - at: 16.822s
      action: drain
      target: {role: switch, rack: 4}
      for: 39ms
      repeat: 1
      every: 41ms
    - at: 16.833s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 3.017s
      plane: control
    - at: 17.016s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 3.771s
      repeat: 3
      every: 3.343s
    - at: 17.13s
      action: clock_skew
      target: {role: switch, site: 0, count: 1}
      for: 1.462s
      offset: -27.681s
    - at: 17.131s
      action: partition
      target: {role: switch, count: 1}
      for: 5.187s
      from: {role: switch, rack: 4, df: true}
      plane: data
      one_way: true
    - at: 18.043s
      action: link_down
      target: {role: link, rack: 3, count: 1}
      for: 590ms
    - at: 18.045s
      action: link_down
      target: {role: link, rack: 2, df: true}
      for: 516ms
      repeat: 2
      every: 962ms
    - at: 18.592s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 649ms
    - at: 18.635s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 27ms
      disk: empty
    - at: 20.787s
      action: clock_skew
      target: {role: reflector, site: 0, count: 2}
      for: 4.355s
      repeat: 3
      every: 5.208s
      offset: -5h27m49.848s
    - at: 20.98s
      action: pause
      target: {role: reflector, rack: 3, count: 1}
      for: 3.153s
    - at: 22.165s
      action: partition
      target: {role: reflector, rack: 4, count: 1}
      for: 1.155s
      from: {role: any, rack: 0, count: 1}
      plane: all
    - at: 24.473s
      action: pause
      target: {role: reflector, index: [0, 1]}
      for: 1.576s
