# Every copy is lost, and a node answers a few milliseconds before the rack's new route reaches it.
seed: 9503940
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 8
    links_per_rack: [1, 4]
    segments: 28
    vms: 154
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 26s
    moves_per_second: 28
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 2.219s
      action: impair
      target: {role: reflector, index: [0, 1]}
      for: 6.611s
      repeat: 4
      every: 4.365s
      loss: 1
      reorder: 0.05
    - at: 2.283s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 767ms
      from: {role: any, rack: 0, count: 1}
      plane: all
      one_way: true
    - at: 2.968s
      action: partition
      target: {role: any, site: 0}
      for: 1.485s
      from: {role: switch, count: 1}
      plane: control
      one_way: true
    - at: 3.802s
      action: kill
      target: {role: reflector, index: [1]}
      for: 5.846s
      disk: old
    - at: 4.833s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 3.28s
      disk: keep
    - at: 5.025s
      action: pause
      target: {role: reflector}
      for: 135ms
    - at: 5.205s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 6.075s
      disk: corrupt
    - at: 5.637s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 1.059s
      repeat: 2
      every: 719ms
      plane: control
    - at: 6.376s
      action: full_disk
      target: {role: reflector, index: [1, 0]}
      for: 2.384s
    - at: 6.497s
      action: pause
      target: {role: reflector}
      for: 3.707s
    - at: 6.832s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0]}
      for: 501ms
      direction: to_rack
    - at: 6.862s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 1.085s
      direction: to_rack
    - at: 7.214s
      action: impair
      target: {role: switch, rack: 2, count: 1}
      for: 909ms
      repeat: 4
      every: 1.043s
      reorder: 0.5
    - at: 7.851s
      action: link_down
      target: {role: link, count: 1}
      for: 5.071s
    - at: 7.982s
      action: impair
      target: {role: reflector, rack: 0}
      for: 1.471s
      delay: 2ms
      loss: 1
      reorder: 0.05
    - at: 9.046s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 6.965s
      repeat: 4
      every: 20.629s
      direction: to_switch
    - at: 9.124s
      action: clock_skew
      target: {role: any, rack: 3, count: 1}
      for: 7.597s
      offset: -34ms
    - at: 9.414s
      action: kill
      target: {role: reflector, index: [1]}
      for: 18ms
      disk: keep
    - at: 9.433s
      action: impair
      target: {role: switch, rack: 0}
      for: 1.044s
      loss: 0.5
    - at: 9.459s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 758ms
      delay: 36ms
    - at: 9.554s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 1.047s
      moves_per_second: 200
    - at: 9.69s
      action: partition
      target: {role: reflector, count: 2}
      for: 3.976s
      repeat: 3
      every: 9.223s
      plane: all
    - at: 9.893s
      action: clock_skew
      target: {role: rack, rack: 3}
      for: 1.131s
      offset: 30.204s
    - at: 10.335s
      action: slow_disk
      target: {role: reflector}
      for: 1.278s
      repeat: 3
      every: 679ms
      delay: 1.248s
    - at: 11.343s
      action: impair
      target: {role: reflector, rack: 3}
      for: 851ms
      repeat: 2
      every: 2.083s
      delay: 7ms
      jitter: 9ms
      loss: 0.5
    - at: 11.788s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 1.148s
      repeat: 4
      every: 691ms
      moves_per_second: 20
    - at: 11.858s
      action: link_down
      target: {role: link, count: 1}
      for: 4.485s
    - at: 12.651s
      action: impair
      target: {role: any, rack: 5}
      for: 1.636s
      delay: 295ms
      jitter: 1ms
      loss: 1
    - at: 12.799s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 3.975s
    - at: 13.354s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 31ms
    - at: 14.266s
      action: impair
      target: {role: switch, index: [0]}
      for: 6.425s
      delay: 4ms
      jitter: 119ms
      loss: 0.05
    - at: 14.285s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0]}
      for: 517ms
      direction: to_rack
    - at: 14.371s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 2.75s
      loss: 0.01
    - at: 14.794s
      action: kill
      target: {role: reflector}
      for: 27ms
      repeat: 3
      every: 52ms
      disk: old
    - at: 14.872s
      action: link_down
      target: {role: link, rack: 5, index: [0]}
      for: 571ms
      repeat: 2
      every: 1.39s
    - at: 14.874s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 4.558s
    - at: 14.874s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 882ms
      disk: old
    - at: 14.928s
      action: kill
      target: {role: switch, index: [2, 6]}
      for: 4.853s
      disk: old
    - at: 14.992s
      action: kill
      target: {role: any, index: [1, 0]}
      for: 832ms
      repeat: 4
      every: 718ms
      disk: corrupt
    - at: 15.04s
      action: partition
      target: {role: switch, index: [4]}
      for: 18ms
      repeat: 3
      every: 33ms
      from: {role: any, rack: 2}
      plane: control
    - at: 15.434s
      action: partition
      target: {role: any, count: 1}
      for: 4.986s
      plane: all
      one_way: true
    - at: 15.448s
      action: slow_disk
      target: {role: reflector, index: [1, 0]}
      for: 18ms
      delay: 19ms
    - at: 15.512s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 7.853s
    - at: 15.549s
      action: partition
      target: {role: switch, site: 0}
      for: 1.32s
      from: {role: reflector, site: 0, count: 2}
      plane: control
    - at: 15.872s
      action: kill
      target: {role: switch, rack: 0}
      for: 2.687s
      disk: corrupt
    - at: 16.304s
      action: full_disk
      target: {role: reflector}
      for: 1.17s
    - at: 16.53s
      action: partition
      target: {role: reflector}
      for: 2.003s
      repeat: 4
      every: 3.279s
      from: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 16.636s
      action: impair
      target: {role: any, rack: 3, count: 1}
      for: 5.822s
      delay: 11ms
      jitter: 250ms
      loss: 1
      reorder: 0.5
    - at: 16.801s
      action: partition
      target: {role: reflector, rack: 2}
      for: 48ms
      repeat: 4
      every: 66ms
      plane: data
    - at: 17.54s
      action: link_down
      target: {role: link, count: 1}
      for: 1.79s
      repeat: 3
      every: 4.05s
    - at: 17.697s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 2.064s
      from: {role: reflector}
      plane: all
    - at: 17.698s
      action: link_down
      target: {role: link, rack: 2}
      for: 5.678s
    - at: 18.021s
      action: impair
      target: {role: reflector, index: [1, 0]}
      for: 784ms
      repeat: 2
      every: 447ms
      reorder: 0.05
    - at: 18.421s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 11ms
    - at: 18.611s
      action: link_blackhole
      target: {role: switch, rack: 2, count: 1}
      for: 466ms
      direction: to_rack
    - at: 19.776s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 1.132s
    - at: 19.836s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 539ms
      moves_per_second: 200
    - at: 19.959s
      action: full_disk
      target: {role: reflector, site: 0, count: 2}
    - at: 19.992s
      action: pause
      target: {role: reflector, rack: 3, count: 1}
      for: 4.369s
    - at: 20.044s
      action: kill
      target: {role: reflector}
      for: 2.595s
      disk: corrupt
    - at: 20.269s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 2.164s
      from: {role: switch, rack: 0}
      plane: control
    - at: 20.35s
      action: partition
      target: {role: any, site: 0}
      plane: control
    - at: 20.359s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 651ms
      repeat: 3
      every: 922ms
      plane: all
    - at: 20.839s
      action: partition
      target: {role: any, rack: 0}
      for: 7.791s
      plane: data
    - at: 21.506s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 165ms
      repeat: 3
      every: 212ms
      disk: keep
    - at: 21.665s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 4.641s
      disk: old
    - at: 21.756s
      action: full_disk
      target: {role: reflector, site: 0, count: 2}
      for: 7.659s
    - at: 21.982s
      action: partition
      target: {role: reflector, rack: 0}
      for: 4.124s
      from: {role: switch, count: 2}
      plane: all
    - at: 22.377s
      action: pause
      target: {role: any, index: [0, 1]}
      for: 1.098s
    - at: 23.584s
      action: partition
      target: {role: switch, index: [6]}
      from: {role: any, index: [1]}
      plane: control
    - at: 24.835s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 5.3s
      disk: old
    - at: 24.887s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 4.74s
      repeat: 2
      every: 2.598s
      delay: 1ms
      loss: 0.2
    - at: 25.441s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 4.709s
      repeat: 2
      every: 8.376s
      direction: to_rack
    - at: 25.443s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 1.934s
      direction: both
    - at: 25.49s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 1.13s
      moves_per_second: 200
