# A partition heals for 1 ms. The reflectors skip every switch, one of which has the only copy.
seed: 730000578
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 12
    links_per_rack: [1, 2]
    segments: 28
    vms: 160
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 40}
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 33s
    moves_per_second: 8
    move_zipf: 0.8
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 171ms
      action: partition
      target: {role: any, site: 0}
      for: 3.361s
      plane: control
    - at: 172ms
      action: link_down
      target: {role: link, count: 1}
      for: 34ms
    - at: 207ms
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.825s
      disk: old
    - at: 266ms
      action: partition
      target: {role: switch, rack: 10}
      for: 1.528s
      repeat: 3
      every: 1.992s
      plane: control
    - at: 614ms
      action: kill
      target: {role: reflector, count: 2}
      for: 137ms
      disk: keep
    - at: 753ms
      action: pause
      target: {role: switch, rack: 2, df: true}
      for: 12ms
    - at: 822ms
      action: kill
      target: {role: switch, count: 3}
      for: 2.783s
      repeat: 4
      every: 2.675s
      disk: old
    - at: 838ms
      action: kill
      target: {role: reflector, rack: 0}
      for: 1.892s
      repeat: 2
      every: 1.384s
      disk: old
    - at: 1.383s
      action: slow_disk
      target: {role: reflector, index: [0, 1]}
      for: 7.59s
      delay: 60ms
    - at: 1.562s
      action: impair
      target: {role: any, index: [0, 1]}
      for: 2.48s
      delay: 1ms
    - at: 1.67s
      action: pause
      target: {role: switch, rack: 3, df: true}
      for: 6.659s
    - at: 1.674s
      action: partition
      target: {role: any, site: 0}
      for: 652ms
      plane: control
      one_way: true
    - at: 2.013s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.725s
      moves_per_second: 20
    - at: 2.044s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 694ms
      delay: 570ms
    - at: 2.387s
      action: link_blackhole
      target: {role: link, rack: 7, count: 1}
      for: 6.781s
      repeat: 3
      every: 8.255s
      direction: to_switch
    - at: 2.39s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 29ms
    - at: 2.426s
      action: impair
      target: {role: link, rack: 0, count: 1}
      for: 1.941s
      repeat: 3
      every: 1.264s
      delay: 3ms
      reorder: 0.05
    - at: 2.601s
      action: clock_skew
      target: {role: any, rack: 0, count: 1}
      for: 7.146s
      offset: -7h30m23.792s
    - at: 2.877s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 599ms
    - at: 2.965s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 11ms
      moves_per_second: 20
    - at: 3.005s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 82ms
      disk: keep
    - at: 3.02s
      action: clock_skew
      target: {role: reflector, index: [1]}
      for: 1.748s
      offset: -198ms
    - at: 3.056s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 913ms
      disk: empty
    - at: 3.519s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.486s
      repeat: 3
      every: 1.629s
      moves_per_second: 1000
    - at: 3.579s
      action: impair
      target: {role: reflector, rack: 7, count: 1}
      for: 1.071s
      delay: 1ms
      jitter: 85ms
    - at: 3.865s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      for: 266ms
      jitter: 215ms
      loss: 0.01
      reorder: 0.05
    - at: 3.992s
      action: pause
      target: {role: switch, count: 2}
      for: 13ms
      repeat: 2
      every: 8ms
    - at: 4.015s
      action: impair
      target: {role: link, rack: 7, df: true}
      for: 437ms
      delay: 26ms
      jitter: 1ms
      loss: 0.01
      reorder: 0.05
    - at: 4.288s
      action: drain
      target: {role: switch, index: [7, 0]}
      for: 6.592s
      repeat: 2
      every: 17.439s
    - at: 4.302s
      action: kill
      target: {role: switch, rack: 9, df: true}
      for: 1.236s
      disk: old
    - at: 4.325s
      action: clock_skew
      target: {role: rack, site: 0, count: 1}
      for: 5.559s
      offset: 24ms
    - at: 4.361s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 576ms
      disk: keep
    - at: 4.365s
      action: partition
      target: {role: switch, rack: 10, df: true}
      for: 5.732s
      from: {role: any, site: 0, count: 2}
      plane: data
    - at: 4.691s
      action: kill
      target: {role: any, rack: 7, count: 1}
      for: 7.826s
      disk: empty
    - at: 4.89s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 642ms
      moves_per_second: 200
    - at: 5.591s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 243ms
    - at: 5.592s
      action: link_down
      target: {role: link, rack: 8, index: [0]}
      for: 1.321s
    - at: 6.266s
      action: pause
      target: {role: switch, count: 2}
      for: 779ms
    - at: 6.273s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 165ms
      moves_per_second: 20
    - at: 6.361s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 560ms
      disk: old
    - at: 6.546s
      action: clock_skew
      target: {role: reflector}
      for: 3.742s
      repeat: 3
      every: 2.806s
      offset: 1h0m44.37s
    - at: 6.8s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 5.64s
    - at: 7.055s
      action: pause
      target: {role: switch, index: [6]}
      for: 1.667s
    - at: 7.302s
      action: pause
      target: {role: reflector, count: 1}
      for: 3.372s
    - at: 7.438s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.089s
      moves_per_second: 20
    - at: 8.354s
      action: partition
      target: {role: any, count: 2}
      for: 1.209s
      repeat: 3
      every: 1.529s
      plane: all
    - at: 8.477s
      action: partition
      target: {role: any, site: 0}
      for: 6.298s
      from: {role: reflector, index: [1]}
      plane: data
    - at: 8.932s
      action: impair
      target: {role: any, rack: 4, count: 1}
      for: 63ms
      delay: 1ms
      loss: 0.01
      reorder: 0.5
    - at: 9.652s
      action: drain
      target: {role: switch, site: 0}
      for: 1.341s
    - at: 9.652s
      action: kill
      target: {role: switch, index: [3, 1]}
      for: 4.986s
      disk: keep
    - at: 9.892s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.759s
      disk: empty
    - at: 10.253s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 38ms
      direction: to_rack
    - at: 11.088s
      action: link_blackhole
      target: {role: link, rack: 9}
      for: 770ms
      direction: to_rack
    - at: 11.089s
      action: pause
      target: {role: switch, rack: 9, count: 1}
      for: 28ms
      repeat: 4
      every: 17ms
    - at: 11.124s
      action: link_blackhole
      target: {role: link, rack: 9, count: 1}
      for: 556ms
      direction: to_rack
    - at: 11.869s
      action: pause
      target: {role: reflector, index: [1]}
      for: 2.454s
    - at: 12.46s
      action: pause
      target: {role: reflector, count: 2}
      for: 823ms
    - at: 13.037s
      action: pause
      target: {role: any, count: 2}
      for: 67ms
    - at: 13.042s
      action: clock_skew
      target: {role: rack, rack: 10, count: 1}
      for: 735ms
      offset: -114ms
    - at: 13.745s
      action: impair
      target: {role: switch, rack: 10, count: 1}
      for: 2.118s
      jitter: 55ms
      loss: 0.01
    - at: 13.973s
      action: clock_skew
      target: {role: switch, index: [1, 6]}
      for: 1.39s
      offset: -249ms
    - at: 16.354s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 1.964s
    - at: 16.456s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 1.081s
    - at: 16.558s
      action: partition
      target: {role: switch, index: [1]}
      for: 7.197s
      from: {role: switch, rack: 0, df: true}
      plane: control
    - at: 16.928s
      action: drain
      target: {role: switch, count: 3}
      for: 4.85s
    - at: 18.719s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 1.154s
      from: {role: any, index: [1]}
      plane: data
      one_way: true
    - at: 18.911s
      action: impair
      target: {role: link, rack: 4, index: [0]}
      for: 1.297s
      repeat: 4
      every: 1.333s
      delay: 600ms
      jitter: 1ms
      loss: 0.5
      reorder: 0.05
    - at: 18.911s
      action: partition
      target: {role: any, count: 1}
      for: 5.521s
      repeat: 4
      every: 13.235s
      from: {role: switch, site: 0, count: 2}
      plane: control
      one_way: true
    - at: 18.935s
      action: drain
      target: {role: switch, rack: 4, df: true}
      for: 64ms
    - at: 20.258s
      action: impair
      target: {role: any, index: [1, 0]}
      for: 917ms
      jitter: 20ms
      loss: 0.05
      reorder: 0.05
    - at: 20.539s
      action: impair
      target: {role: reflector, count: 1}
      for: 7.801s
      delay: 43ms
    - at: 20.605s
      action: kill
      target: {role: switch, index: [5]}
      for: 1.964s
      disk: keep
    - at: 20.846s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 562ms
      from: {role: switch, count: 1}
      plane: control
      one_way: true
    - at: 22.07s
      action: kill
      target: {role: switch, rack: 7, count: 1}
      for: 3.692s
      disk: keep
    - at: 22.56s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 4.773s
      disk: keep
    - at: 22.602s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 686ms
      jitter: 33ms
      loss: 0.5
      reorder: 0.5
    - at: 22.61s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 841ms
      delay: 1.54s
    - at: 22.633s
      action: pause
      target: {role: switch, rack: 7, df: true}
      for: 1.663s
    - at: 22.773s
      action: impair
      target: {role: any, site: 0, count: 1}
      for: 622ms
      repeat: 3
      every: 1.218s
      delay: 307ms
      loss: 0.05
      reorder: 0.5
    - at: 22.785s
      action: clock_skew
      target: {role: reflector, rack: 0}
      for: 5.769s
      offset: -1h1m1.204s
    - at: 23.486s
      action: kill
      target: {role: switch, rack: 4, df: true}
      for: 3.107s
      disk: keep
    - at: 23.814s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 1.901s
    - at: 24.353s
      action: kill
      target: {role: switch, rack: 9, count: 1}
      for: 705ms
      repeat: 2
      every: 431ms
      disk: old
    - at: 24.433s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 521ms
      direction: to_rack
    - at: 24.438s
      action: link_blackhole
      target: {role: link, rack: 4, count: 1}
      for: 7.143s
      direction: to_switch
    - at: 24.69s
      action: link_down
      target: {role: link, rack: 4, count: 1}
      for: 608ms
    - at: 24.757s
      action: drain
      target: {role: switch, rack: 4, count: 1}
      for: 768ms
    - at: 24.767s
      action: kill
      target: {role: reflector, count: 2}
      for: 3.525s
      disk: old
    - at: 24.92s
      action: partition
      target: {role: reflector, index: [1]}
      for: 2.56s
      from: {role: reflector, count: 1}
      plane: data
    - at: 24.954s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.552s
    - at: 24.954s
      action: link_down
      target: {role: link, rack: 4}
      for: 74ms
    - at: 25.746s
      action: kill
      target: {role: reflector, count: 2}
      for: 684ms
      disk: corrupt
    - at: 26.696s
      action: partition
      target: {role: reflector, index: [0]}
      for: 32ms
      plane: all
      one_way: true
    - at: 26.729s
      action: pause
      target: {role: switch, index: [2]}
      for: 2.014s
    - at: 26.88s
      action: partition
      target: {role: switch, rack: 4}
      for: 3.868s
      plane: control
    - at: 27.482s
      action: full_disk
      target: {role: reflector}
      for: 4.383s
    - at: 27.666s
      action: partition
      target: {role: any, site: 0}
      for: 3.083s
      from: {role: any, rack: 7}
      plane: control
      one_way: true
    - at: 28.473s
      action: impair
      target: {role: reflector}
      for: 1.536s
      jitter: 7ms
      loss: 0.05
    - at: 28.495s
      action: link_down
      target: {role: switch, rack: 0}
      for: 3.409s
    - at: 29.092s
      action: pause
      target: {role: switch, rack: 4}
      for: 17ms
    - at: 29.116s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 509ms
      moves_per_second: 1000
    - at: 29.632s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 54ms
      repeat: 4
      every: 60ms
      direction: to_switch
    - at: 30.75s
      action: partition
      target: {role: reflector, count: 2}
      for: 6.939s
      from: {role: switch, site: 0}
      plane: control
      one_way: true
    - at: 31.025s
      action: kill
      target: {role: switch, count: 2}
      for: 1.739s
      disk: keep
    - at: 31.149s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 786ms
      repeat: 4
      every: 1.621s
      from: {role: switch, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 32.29s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 502ms
      from: {role: switch, count: 2}
      plane: all
      one_way: true
    - at: 32.346s
      action: kill
      target: {role: reflector, rack: 0}
      for: 2.302s
      disk: keep
    - at: 32.835s
      action: kill
      target: {role: any, index: [0, 1]}
      disk: keep
    - at: 32.95s
      action: link_down
      target: {role: link, rack: 0}
      for: 578ms
