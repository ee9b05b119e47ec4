# Every disk is old, and holds a deleted address only within the gaps of the tables in reach.
seed: 320000414
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 8
    racks: 10
    links_per_rack: [1, 4]
    segments: 24
    vms: 144
    segment_size_zipf: 0.8
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 2.227s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 8
    move_zipf: 0.8
    cross_site_moves: 0.1
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 219ms
      action: partition
      target: {role: reflector, count: 2}
      for: 525ms
      repeat: 2
      every: 274ms
      from: {role: switch, rack: 6, count: 1}
      plane: all
    - at: 662ms
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 600ms
    - at: 836ms
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 2.49s
      delay: 891ms
    - at: 843ms
      action: kill
      target: {role: any, rack: 6}
      for: 1.075s
      disk: corrupt
    - at: 1.025s
      action: pause
      target: {role: reflector, count: 2}
      for: 3.272s
    - at: 3.349s
      action: clock_skew
      target: {role: reflector, rack: 0}
      for: 1.072s
      offset: -32ms
    - at: 3.532s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 601ms
      disk: keep
    - at: 4.142s
      action: full_disk
      target: {role: reflector}
      for: 601ms
    - at: 4.746s
      action: clock_skew
      target: {role: reflector, index: [2]}
      for: 648ms
      repeat: 3
      every: 745ms
      offset: 3.157s
    - at: 5.205s
      action: link_down
      target: {role: switch, rack: 6, count: 1}
      for: 4.336s
    - at: 5.88s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 5.626s
    - at: 8.121s
      action: pause
      target: {role: switch, count: 3}
      for: 5.143s
    - at: 8.126s
      action: clock_skew
      target: {role: reflector, rack: 6, count: 1}
      for: 1.615s
      offset: 17h9m23.59s
    - at: 8.126s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 5.042s
      delay: 268ms
    - at: 9.741s
      action: impair
      target: {role: link, rack: 6, index: [0]}
      for: 29ms
      delay: 2ms
      jitter: 6ms
    - at: 9.745s
      action: drain
      target: {role: switch, rack: 7, count: 1}
      for: 120ms
    - at: 9.778s
      action: link_blackhole
      target: {role: rack, rack: 6, count: 1}
      for: 904ms
      repeat: 3
      every: 926ms
      direction: to_switch
    - at: 9.782s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 715ms
      moves_per_second: 200
    - at: 10.007s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 2.977s
      moves_per_second: 200
    - at: 10.607s
      action: kill
      target: {role: any, site: 0}
      for: 1.608s
      disk: keep
    - at: 11.755s
      action: link_down
      target: {role: link, count: 1}
      for: 2.931s
    - at: 12.223s
      action: link_blackhole
      target: {role: link, rack: 4, df: true}
      for: 7.404s
      repeat: 1
      every: 20.194s
      direction: to_switch
    - at: 14.58s
      action: partition
      target: {role: reflector, rack: 9, count: 1}
      for: 2.348s
      repeat: 2
      every: 6.484s
      from: {role: any, rack: 6}
      plane: all
      one_way: true
    - at: 14.788s
      action: clock_skew
      target: {role: reflector, rack: 9, count: 1}
      for: 558ms
      offset: -775ms
    - at: 15.482s
      action: pause
      target: {role: switch, count: 3}
      for: 609ms
    - at: 15.776s
      action: pause
      target: {role: any, count: 3}
      for: 1.901s
      repeat: 2
      every: 1.09s
    - at: 16.227s
      action: link_down
      target: {role: rack, count: 1}
      for: 3.696s
      repeat: 2
      every: 4.779s
    - at: 16.934s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 547ms
      repeat: 3
      every: 1.262s
      plane: control
    - at: 17.49s
      action: partition
      target: {role: any, site: 0}
      for: 7.706s
      from: {role: switch, site: 0, count: 2}
      plane: control
    - at: 21.504s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 2.193s
      delay: 30ms
    - at: 22.101s
      action: link_down
      target: {role: rack, site: 0, count: 2}
      for: 7.138s
    - at: 22.145s
      action: slow_disk
      target: {role: reflector, rack: 7, count: 1}
      for: 2.164s
      repeat: 1
      every: 5.298s
      delay: 546ms
    - at: 22.251s
      action: partition
      target: {role: reflector, rack: 6, count: 1}
      for: 1.918s
      repeat: 1
      every: 1.514s
      plane: all
    - at: 22.801s
      action: partition
      target: {role: any, site: 0}
      for: 1.54s
      from: {role: reflector, count: 2}
      plane: control
      one_way: true
    - at: 23.539s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 810ms
      disk: old
    - at: 23.831s
      action: kill
      target: {role: any, index: [1, 0]}
      for: 145ms
      disk: old
