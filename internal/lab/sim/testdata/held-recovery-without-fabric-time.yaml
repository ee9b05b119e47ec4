# A switch restarted during a held recovery, so the reflectors never established the clock that it needed to raise its links.
seed: 20001340
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 6
    links_per_rack: [2, 4]
    segments: 17
    vms: 70
    segment_size_zipf: 1
    site_affinity: 0.8
    import: all
    site_rtt: 80ms
    address_timeout: 2.405s
    tombstone_retention: 1.644s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 32s
    moves_per_second: 24
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 0.5
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 379ms
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 660ms
      repeat: 2
      every: 376ms
    - at: 1.685s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 6.088s
      moves_per_second: 20
    - at: 2.098s
      action: pause
      target: {role: reflector, index: [1]}
      for: 809ms
    - at: 2.301s
      action: link_down
      target: {role: link, rack: 4, index: [0]}
      for: 3.926s
    - at: 2.855s
      action: drain
      target: {role: switch, rack: 4}
      for: 4.259s
    - at: 2.858s
      action: pause
      target: {role: switch, rack: 4, df: true}
      for: 2.479s
    - at: 2.905s
      action: clock_skew
      target: {role: reflector}
      for: 1.435s
      offset: -157ms
    - at: 2.912s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 2.525s
      disk: keep
    - at: 3.214s
      action: partition
      target: {role: any, site: 0}
      for: 6.541s
      from: {role: switch, site: 0, count: 1}
      plane: all
    - at: 3.225s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 246ms
      direction: to_switch
    - at: 3.327s
      action: partition
      target: {role: any, count: 2}
      for: 596ms
      plane: all
    - at: 3.472s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 1.309s
      delay: 12ms
    - at: 4.819s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 55ms
      repeat: 2
      every: 34ms
    - at: 4.91s
      action: drain
      target: {role: switch, site: 0}
      for: 605ms
    - at: 5.564s
      action: kill
      target: {role: any, rack: 4, count: 1}
      for: 2.395s
      repeat: 4
      every: 1.385s
      disk: keep
    - at: 6.336s
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 879ms
      disk: old
    - at: 6.401s
      action: partition
      target: {role: any, count: 1}
      for: 2.745s
      from: {role: reflector, rack: 1, count: 1}
      plane: all
      one_way: true
    - at: 6.662s
      action: impair
      target: {role: switch, count: 2}
      for: 19ms
      jitter: 95ms
      loss: 0.2
      reorder: 0.05
    - at: 6.686s
      action: impair
      target: {role: switch, count: 2}
      for: 3.554s
      jitter: 235ms
      reorder: 0.5
    - at: 6.694s
      action: kill
      target: {role: switch, count: 2}
      for: 3.709s
      disk: empty
    - at: 6.711s
      action: partition
      target: {role: any, site: 0}
      for: 5.184s
      repeat: 2
      every: 13.543s
      plane: control
    - at: 6.912s
      action: impair
      target: {role: reflector}
      for: 773ms
      reorder: 0.05
    - at: 7.021s
      action: partition
      target: {role: any, site: 0}
      for: 1.545s
      from: {role: switch, count: 1}
      plane: all
    - at: 7.625s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 4.738s
    - at: 7.691s
      action: link_down
      target: {role: switch, count: 2}
      for: 3.769s
    - at: 7.851s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 650ms
      disk: old
    - at: 8.007s
      action: full_disk
      target: {role: reflector, site: 0, count: 2}
      for: 3.417s
    - at: 8.007s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 7.954s
      disk: keep
    - at: 8.331s
      action: partition
      target: {role: switch, count: 2}
      for: 7.233s
      plane: control
      one_way: true
    - at: 8.573s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 52ms
    - at: 8.594s
      action: partition
      target: {role: switch, index: [0, 2]}
      for: 3.395s
      plane: control
    - at: 8.877s
      action: impair
      target: {role: reflector, rack: 4}
      for: 1.068s
      delay: 9ms
      loss: 0.2
      reorder: 0.5
    - at: 9.426s
      action: partition
      target: {role: any, site: 0}
      for: 3.638s
      plane: control
      one_way: true
    - at: 9.469s
      action: link_blackhole
      target: {role: switch, site: 0}
      for: 1.7s
      repeat: 2
      every: 1.025s
      direction: both
    - at: 9.78s
      action: partition
      target: {role: any, site: 0}
      for: 4.044s
      plane: all
    - at: 10.121s
      action: full_disk
      target: {role: reflector, index: [0]}
      for: 3.041s
    - at: 10.775s
      action: link_down
      target: {role: link, rack: 4, count: 1}
      for: 1.136s
    - at: 11.087s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 2.359s
      disk: old
    - at: 12.248s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 3.703s
      direction: to_switch
    - at: 12.418s
      action: partition
      target: {role: switch, rack: 0}
      for: 7.703s
      from: {role: switch, index: [0]}
      plane: control
    - at: 12.572s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 754ms
      repeat: 2
      every: 1.474s
      moves_per_second: 200
    - at: 13.344s
      action: impair
      target: {role: switch, count: 1}
      for: 1.181s
      delay: 9ms
      jitter: 256ms
      loss: 0.2
    - at: 14.035s
      action: clock_skew
      target: {role: reflector, rack: 4, count: 1}
      for: 112ms
      offset: 1h28m29.647s
    - at: 14.036s
      action: pause
      target: {role: switch, index: [1]}
      for: 5.652s
    - at: 14.16s
      action: impair
      target: {role: link, rack: 4, index: [1]}
      for: 600ms
      repeat: 4
      every: 718ms
      delay: 98ms
      jitter: 137ms
      loss: 0.05
    - at: 15.485s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 66ms
      direction: both
    - at: 15.633s
      action: drain
      target: {role: switch, count: 1}
      for: 5.546s
      repeat: 3
      every: 3.295s
    - at: 15.81s
      action: impair
      target: {role: reflector, count: 2}
      for: 7.139s
      delay: 73ms
      loss: 0.05
      reorder: 0.05
    - at: 15.91s
      action: impair
      target: {role: reflector, index: [0]}
      for: 6.356s
      delay: 2ms
      reorder: 0.5
    - at: 16.432s
      action: partition
      target: {role: reflector, rack: 5}
      for: 1.121s
      plane: control
      one_way: true
    - at: 16.704s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 2.86s
    - at: 16.718s
      action: partition
      target: {role: any, count: 1}
      for: 3.588s
      plane: control
    - at: 18.678s
      action: link_down
      target: {role: rack, count: 2}
      for: 729ms
    - at: 18.912s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.258s
    - at: 19.059s
      action: partition
      target: {role: switch, index: [2]}
      for: 649ms
      from: {role: reflector, site: 0, count: 1}
      plane: control
    - at: 19.515s
      action: drain
      target: {role: switch, rack: 1}
      for: 649ms
    - at: 19.634s
      action: clock_skew
      target: {role: reflector, rack: 0, count: 1}
      for: 28ms
      repeat: 2
      every: 15ms
      offset: 548ms
    - at: 19.699s
      action: impair
      target: {role: reflector}
      for: 2.789s
      repeat: 3
      every: 6.427s
      delay: 42ms
    - at: 19.709s
      action: partition
      target: {role: any, rack: 1, count: 1}
      for: 1.728s
      plane: data
      one_way: true
    - at: 19.929s
      action: clock_skew
      target: {role: rack, rack: 4}
      for: 522ms
      offset: -1.64s
    - at: 20.003s
      action: pause
      target: {role: reflector, count: 2}
      for: 327ms
      repeat: 2
      every: 369ms
    - at: 20.548s
      action: kill
      target: {role: reflector, index: [0]}
      for: 1.327s
      disk: keep
    - at: 20.603s
      action: partition
      target: {role: any, site: 0}
      for: 5.719s
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 20.853s
      action: impair
      target: {role: reflector, site: 0, count: 2}
      for: 534ms
      delay: 3ms
      jitter: 69ms
      loss: 0.01
    - at: 20.907s
      action: kill
      target: {role: reflector, index: [1]}
      for: 1.421s
      repeat: 2
      every: 735ms
      disk: old
    - at: 21.675s
      action: kill
      target: {role: switch, index: [2, 4]}
      for: 7.965s
      disk: keep
    - at: 21.833s
      action: link_down
      target: {role: rack, count: 1}
      for: 2.71s
      repeat: 1
      every: 5.072s
    - at: 22.223s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 2.292s
    - at: 22.396s
      action: pause
      target: {role: switch, count: 2}
      for: 897ms
    - at: 22.986s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 784ms
      repeat: 3
      every: 665ms
      from: {role: reflector, rack: 4}
      plane: control
      one_way: true
    - at: 23.324s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 2.895s
      direction: to_switch
    - at: 24.027s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 891ms
      plane: all
    - at: 24.133s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 5.094s
    - at: 25.711s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      disk: old
    - at: 26.773s
      action: kill
      target: {role: any, rack: 1}
      for: 342ms
      disk: corrupt
    - at: 28.992s
      action: pause
      target: {role: reflector, index: [0]}
      for: 5.243s
      repeat: 1
      every: 3.778s
    - at: 31.512s
      action: partition
      target: {role: switch, site: 0}
      for: 2.4s
      repeat: 1
      every: 2.947s
      plane: all
      one_way: true
    - at: 31.578s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 3.821s
      disk: old
