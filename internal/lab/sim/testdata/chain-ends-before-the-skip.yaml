seed: 91003049
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 5
    links_per_rack: [2, 4]
    segments: 22
    vms: 126
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 7
    cross_site_moves: 0.1
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 8ms
      action: pause
      target: {role: reflector, index: [0]}
      for: 1.105s
    - at: 638ms
      action: link_blackhole
      target: {role: link, count: 1}
      for: 7.403s
      direction: to_rack
    - at: 750ms
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 2.13s
      delay: 139ms
    - at: 1.538s
      action: kill
      target: {role: reflector, count: 1}
      for: 576ms
      disk: empty
    - at: 5.161s
      action: pause
      target: {role: switch, site: 0}
      for: 1.243s
    - at: 5.192s
      action: link_down
      target: {role: link, rack: 1, df: true}
      for: 82ms
    - at: 5.687s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 5.42s
    - at: 5.958s
      action: partition
      target: {role: any, site: 0}
      for: 703ms
      plane: all
    - at: 6.289s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 7.383s
      direction: both
    - at: 6.695s
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 1.001s
    - at: 7.005s
      action: impair
      target: {role: link, rack: 4, count: 1}
      for: 580ms
      repeat: 3
      every: 665ms
      delay: 249ms
      jitter: 58ms
      reorder: 0.05
    - at: 7.01s
      action: partition
      target: {role: reflector, site: 0}
      for: 1.863s
      from: {role: switch, site: 0, count: 1}
      plane: all
    - at: 7.041s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 56ms
      delay: 1.36s
    - at: 7.267s
      action: full_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 1.162s
    - at: 8.037s
      action: kill
      target: {role: reflector, index: [3, 2]}
      for: 4.09s
      disk: corrupt
    - at: 8.521s
      action: pause
      target: {role: reflector}
      for: 25ms
    - at: 8.704s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 5.028s
    - at: 8.705s
      action: link_down
      target: {role: link, rack: 1, df: true}
      for: 2.27s
    - at: 9.13s
      action: link_blackhole
      target: {role: link, rack: 4, df: true}
      for: 1.071s
      direction: both
    - at: 9.17s
      action: partition
      target: {role: any, site: 0}
      for: 6.364s
      repeat: 4
      every: 4.556s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 10.205s
      action: impair
      target: {role: any, rack: 4, count: 1}
      for: 3.783s
      repeat: 4
      every: 2.591s
      delay: 262ms
      jitter: 1ms
    - at: 10.247s
      action: partition
      target: {role: switch, index: [5]}
      for: 10ms
      repeat: 4
      every: 10ms
      from: {role: switch, site: 0, count: 2}
      plane: all
    - at: 10.251s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 47ms
    - at: 10.562s
      action: slow_disk
      target: {role: reflector, index: [2, 3]}
      for: 1.522s
      repeat: 2
      every: 968ms
      delay: 30ms
    - at: 10.651s
      action: partition
      target: {role: any, site: 0}
      for: 664ms
      repeat: 2
      every: 735ms
      plane: all
    - at: 11.109s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 418ms
    - at: 11.441s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 5.886s
      repeat: 3
      every: 3.953s
    - at: 11.466s
      action: full_disk
      target: {role: reflector, index: [1, 3]}
      for: 1.761s
    - at: 11.737s
      action: link_down
      target: {role: rack, rack: 1, count: 1}
      for: 3.778s
    - at: 12.006s
      action: partition
      target: {role: any, site: 1}
      for: 46ms
      from: {role: switch, site: 1, count: 1}
      plane: control
      one_way: true
    - at: 12.436s
      action: partition
      target: {role: any, site: 0}
      for: 3.663s
      from: {role: reflector, index: [2, 1]}
      plane: data
    - at: 13.622s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 7.707s
      delay: 368ms
      jitter: 113ms
      reorder: 0.05
    - at: 13.622s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 7.108s
      repeat: 4
      every: 3.571s
      from: {role: reflector, rack: 0, count: 1}
      plane: control
    - at: 15.309s
      action: link_down
      target: {role: link, rack: 1, index: [0]}
      for: 4.275s
    - at: 15.313s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 71ms
      disk: keep
    - at: 15.432s
      action: drain
      target: {role: switch, count: 2}
      for: 640ms
    - at: 15.498s
      action: partition
      target: {role: reflector, site: 1, count: 1}
      for: 1.86s
      from: {role: any, rack: 0, count: 1}
      plane: data
    - at: 15.502s
      action: clock_skew
      target: {role: switch, count: 2}
      for: 3.864s
      offset: -1h29m25.827s
    - at: 15.536s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 512ms
      delay: 1.565s
    - at: 15.58s
      action: kill
      target: {role: switch, rack: 1}
      for: 3.068s
      disk: empty
    - at: 15.614s
      action: pause
      target: {role: reflector, index: [0]}
      for: 6.658s
    - at: 16.103s
      action: pause
      target: {role: reflector, index: [1]}
      for: 2.828s
    - at: 17.196s
      action: partition
      target: {role: any, site: 0}
      for: 30ms
      plane: control
      one_way: true
    - at: 17.362s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 4.301s
      repeat: 2
      every: 2.69s
    - at: 17.376s
      action: partition
      target: {role: any, index: [3, 2]}
      for: 1.005s
      from: {role: switch, count: 2}
      plane: control
      one_way: true
    - at: 17.408s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 2.451s
      disk: corrupt
    - at: 17.851s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.306s
      disk: old
    - at: 17.967s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.706s
      direction: to_rack
    - at: 18.382s
      action: link_down
      target: {role: link, rack: 4, index: [0, 1]}
      for: 332ms
    - at: 18.385s
      action: partition
      target: {role: reflector, index: [0]}
      for: 4.496s
      plane: control
      one_way: true
    - at: 18.81s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 66ms
    - at: 19.97s
      action: partition
      target: {role: any, site: 0}
      for: 1.073s
      plane: all
    - at: 19.98s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 1.132s
      repeat: 3
      every: 1.589s
      direction: to_rack
    - at: 20.216s
      action: link_down
      target: {role: link, site: 0}
      for: 508ms
      repeat: 3
      every: 334ms
    - at: 20.27s
      action: kill
      target: {role: switch, index: [3, 2]}
      for: 5.552s
      disk: old
    - at: 20.747s
      action: slow_disk
      target: {role: reflector, rack: 4}
      for: 504ms
      delay: 322ms
    - at: 20.86s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 676ms
      disk: keep
    - at: 21.251s
      action: partition
      target: {role: any, site: 0}
      for: 6.635s
      from: {role: any, rack: 4, count: 1}
      plane: data
    - at: 21.252s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 1.597s
      moves_per_second: 1000
    - at: 21.256s
      action: pause
      target: {role: reflector}
      for: 23ms
    - at: 21.256s
      action: partition
      target: {role: reflector, count: 2}
      for: 24ms
      plane: control
    - at: 21.33s
      action: partition
      target: {role: any, site: 0}
      for: 1.242s
      repeat: 4
      every: 3.265s
      plane: control
      one_way: true
    - at: 21.332s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 7.204s
    - at: 21.483s
      action: drain
      target: {role: switch, index: [4, 1]}
      for: 1.578s
    - at: 22.391s
      action: kill
      target: {role: reflector, index: [2]}
      for: 7.988s
      disk: old
    - at: 22.89s
      action: pause
      target: {role: any, count: 1}
      for: 5.115s
    - at: 22.988s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 2.527s
      delay: 17ms
    - at: 23.325s
      action: full_disk
      target: {role: reflector}
      for: 5.194s
    - at: 24.338s
      action: kill
      target: {role: any, rack: 0}
      for: 7.448s
      repeat: 2
      every: 8.095s
      disk: keep
    - at: 24.879s
      action: drain
      target: {role: switch, index: [0, 4]}
      for: 571ms
    - at: 24.963s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 7.26s
      direction: to_switch
    - at: 24.998s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 5.998s
      moves_per_second: 20
    - at: 25.013s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 298ms
    - at: 25.88s
      action: pause
      target: {role: reflector, index: [1, 3]}
      for: 2.265s
    - at: 25.954s
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 689ms
      disk: empty
    - at: 26.14s
      action: clock_skew
      target: {role: any, rack: 1, count: 1}
      for: 5.857s
      offset: 3.758s
    - at: 26.249s
      action: impair
      target: {role: link, rack: 2, df: true}
      for: 4.789s
      reorder: 0.5
    - at: 26.316s
      action: pause
      target: {role: switch, count: 2}
      for: 1.812s
    - at: 26.405s
      action: partition
      target: {role: any, site: 0}
      for: 2.663s
      plane: all
      one_way: true
    - at: 26.82s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 1.976s
      disk: keep
    - at: 27.09s
      action: partition
      target: {role: any, site: 0}
      for: 954ms
      from: {role: reflector, rack: 4}
      plane: control
    - at: 27.202s
      action: clock_skew
      target: {role: reflector, index: [1, 3]}
      for: 513ms
      offset: 15.208s
    - at: 27.25s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 4.066s
      direction: to_rack
    - at: 27.301s
      action: impair
      target: {role: any, site: 1, count: 1}
      for: 1.504s
      repeat: 3
      every: 2.762s
      jitter: 2ms
      loss: 1
      reorder: 0.05
    - at: 27.363s
      action: partition
      target: {role: reflector, rack: 1}
      for: 3.627s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 28.987s
      action: kill
      target: {role: switch, rack: 4}
      for: 534ms
      disk: corrupt
    - at: 29.29s
      action: full_disk
      target: {role: reflector, index: [1, 3]}
      for: 12ms
    - at: 30.007s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 692ms
      moves_per_second: 200
    - at: 30.382s
      action: pause
      target: {role: switch, site: 0, count: 2}
    - at: 30.462s
      action: evacuate
      target: {role: rack, rack: 0}
      moves_per_second: 200
    - at: 30.659s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 932ms
    - at: 30.673s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      disk: corrupt
    - at: 30.766s
      action: partition
      target: {role: reflector}
      for: 3.502s
      plane: control
      one_way: true
    - at: 31.584s
      action: pause
      target: {role: reflector, index: [1, 3]}
      for: 2.238s
    - at: 31.679s
      action: partition
      target: {role: any, site: 1}
      for: 10ms
      plane: control
    - at: 31.763s
      action: kill
      target: {role: any, site: 1, count: 1}
      for: 6.96s
      disk: keep
    - at: 31.849s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 2.564s
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 31.991s
      action: link_down
      target: {role: switch, rack: 0, df: true}
      for: 2.48s
    - at: 32.521s
      action: partition
      target: {role: any, site: 1, count: 1}
      from: {role: switch, rack: 1, count: 1}
      plane: all
    - at: 32.932s
      action: pause
      target: {role: reflector, index: [2]}
      for: 7.065s
    - at: 35.612s
      action: kill
      target: {role: reflector}
      for: 4.194s
      disk: corrupt
    - at: 35.797s
      action: pause
      target: {role: switch, index: [2]}
      for: 1.321s
    - at: 35.933s
      action: drain
      target: {role: switch, rack: 4}
      for: 861ms
