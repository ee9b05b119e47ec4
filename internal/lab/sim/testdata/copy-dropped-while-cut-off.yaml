# A switch that was cut off dropped the copy of a frame that the old rack had received, and the checker counted that.
seed: 3000892
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 8
    links_per_rack: [2, 4]
    segments: 44
    vms: 176
    segment_size_zipf: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 76ms
    recovery_timeout: 3s
load:
    duration: 25s
    moves_per_second: 30
    cross_site_moves: 0.1
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 1.015s
      action: impair
      target: {role: link, rack: 2, count: 1}
      for: 1.236s
      delay: 2ms
      loss: 1
    - at: 1.228s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 87ms
      offset: 21.985s
    - at: 2.712s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 6.237s
      plane: all
    - at: 3.631s
      action: slow_disk
      target: {role: reflector, index: [5, 2]}
      for: 1.39s
      delay: 208ms
    - at: 4.595s
      action: partition
      target: {role: any, site: 1}
      for: 6.449s
      plane: all
    - at: 4.599s
      action: partition
      target: {role: any, rack: 4, count: 1}
      for: 6.535s
      from: {role: switch, rack: 2, df: true}
      plane: data
    - at: 6.237s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 363ms
      repeat: 2
      every: 669ms
      direction: to_rack
    - at: 6.237s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 527ms
      moves_per_second: 20
    - at: 7.573s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 521ms
      disk: keep
    - at: 7.613s
      action: pause
      target: {role: reflector, index: [4]}
      for: 2.348s
    - at: 8.102s
      action: partition
      target: {role: reflector, count: 3}
      for: 3.979s
      plane: control
    - at: 8.984s
      action: impair
      target: {role: link, rack: 2, index: [0]}
      for: 2.554s
      delay: 157ms
      jitter: 2ms
      loss: 0.2
    - at: 9.044s
      action: partition
      target: {role: any, rack: 3, count: 1}
      for: 21ms
      plane: control
    - at: 9.858s
      action: link_blackhole
      target: {role: switch, index: [2]}
      for: 4.051s
      direction: to_switch
    - at: 11.046s
      action: partition
      target: {role: any, count: 3}
      for: 48ms
      plane: control
    - at: 11.541s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 5.312s
      repeat: 4
      every: 3.526s
    - at: 11.65s
      action: partition
      target: {role: any, index: [5]}
      for: 4.937s
      from: {role: switch, rack: 1, count: 1}
      plane: data
    - at: 12.246s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 5.706s
      direction: to_switch
    - at: 12.249s
      action: slow_disk
      target: {role: reflector, site: 2, count: 2}
      for: 7.523s
      delay: 388ms
    - at: 12.289s
      action: partition
      target: {role: reflector, index: [1, 4]}
      for: 5.704s
      from: {role: reflector}
      plane: all
    - at: 12.323s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 1.709s
      direction: both
    - at: 12.455s
      action: partition
      target: {role: switch, index: [3, 5]}
      for: 1.396s
      plane: control
    - at: 12.472s
      action: link_down
      target: {role: link, rack: 6, count: 1}
      for: 40ms
    - at: 13.073s
      action: pause
      target: {role: reflector, site: 1, count: 1}
      for: 2.352s
    - at: 13.555s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 127ms
      disk: keep
    - at: 14.542s
      action: pause
      target: {role: reflector}
      for: 4.101s
    - at: 15.265s
      action: partition
      target: {role: reflector}
      for: 2.028s
      plane: all
      one_way: true
    - at: 15.506s
      action: pause
      target: {role: reflector, site: 2, count: 2}
      for: 983ms
    - at: 17.996s
      action: clock_skew
      target: {role: reflector, site: 0, count: 2}
      offset: -11.297s
    - at: 18.721s
      action: drain
      target: {role: switch, rack: 2, df: true}
    - at: 18.991s
      action: link_down
      target: {role: link, rack: 2, index: [1, 0]}
      for: 513ms
    - at: 19.02s
      action: slow_disk
      target: {role: reflector, index: [4, 0]}
      for: 2.528s
      delay: 33ms
    - at: 19.219s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 380ms
    - at: 19.419s
      action: kill
      target: {role: reflector, count: 1}
      for: 15ms
      repeat: 4
      every: 20ms
      disk: keep
    - at: 20.202s
      action: pause
      target: {role: switch, index: [3, 4]}
      for: 855ms
    - at: 20.989s
      action: link_down
      target: {role: rack, site: 2, count: 1}
      for: 5.339s
      repeat: 2
      every: 5.637s
    - at: 22.39s
      action: partition
      target: {role: any, count: 1}
      for: 632ms
      from: {role: reflector, rack: 0}
      plane: control
      one_way: true
    - at: 23.07s
      action: partition
      target: {role: reflector, index: [1]}
      for: 527ms
      plane: all
    - at: 23.443s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.529s
      disk: keep
    - at: 23.452s
      action: link_down
      target: {role: switch, index: [0, 1]}
      for: 17ms
    - at: 23.502s
      action: link_blackhole
      target: {role: link, site: 1}
      for: 37ms
      direction: to_rack
    - at: 23.584s
      action: pause
      target: {role: reflector, index: [5, 1]}
      for: 5.04s
    - at: 23.738s
      action: pause
      target: {role: switch, rack: 2}
      for: 719ms
    - at: 23.828s
      action: kill
      target: {role: switch, rack: 1, df: true}
      disk: old
    - at: 24.255s
      action: link_blackhole
      target: {role: link, rack: 2, df: true}
      for: 5.628s
      direction: to_switch
    - at: 24.286s
      action: partition
      target: {role: switch, index: [7, 2]}
      for: 178ms
      repeat: 4
      every: 420ms
      plane: all
    - at: 24.555s
      action: link_down
      target: {role: rack, rack: 2}
      for: 86ms
    - at: 24.93s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      jitter: 233ms
      loss: 0.05
      reorder: 0.05
