# Old disks restored a first stay, whose number timed out. A returning switch then supplied the second stay of the deleted VM.
seed: 110008121
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 11
    links_per_rack: [1, 4]
    segments: 11
    vms: 152
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    address_timeout: 4.294s
    tombstone_retention: 10m0s
    segment_hold_down: 233ms
    recovery_timeout: 3s
load:
    duration: 21s
    moves_per_second: 30
    cross_site_moves: 0.5
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 1.627s
      action: partition
      target: {role: reflector}
      for: 4.239s
      repeat: 3
      every: 4.669s
      from: {role: switch, count: 2}
      plane: control
    - at: 1.928s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 2.195s
      disk: keep
    - at: 2.342s
      action: pause
      target: {role: switch, rack: 1, count: 1}
      for: 7.171s
    - at: 3.666s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 905ms
      direction: to_rack
    - at: 3.717s
      action: partition
      target: {role: any, rack: 0}
      for: 3.787s
      plane: control
      one_way: true
    - at: 4.029s
      action: link_blackhole
      target: {role: rack, site: 0}
      for: 1.774s
      direction: to_rack
    - at: 4.126s
      action: link_down
      target: {role: link, rack: 2, df: true}
      for: 5.792s
      repeat: 4
      every: 7.989s
    - at: 5.927s
      action: pause
      target: {role: switch, count: 1}
      for: 41ms
    - at: 6.7s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 1.766s
      disk: old
    - at: 6.719s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 939ms
      direction: to_switch
    - at: 6.951s
      action: partition
      target: {role: reflector, rack: 9, count: 1}
      for: 998ms
      repeat: 3
      every: 1.798s
      from: {role: reflector, index: [0, 1]}
      plane: all
    - at: 7.83s
      action: pause
      target: {role: reflector, rack: 1}
      for: 4.811s
    - at: 7.95s
      action: drain
      target: {role: switch, rack: 9, count: 1}
      for: 3.778s
    - at: 8.252s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 796ms
      delay: 20ms
    - at: 8.99s
      action: partition
      target: {role: any, rack: 4, count: 1}
      for: 7.882s
      from: {role: any, rack: 2, count: 1}
      plane: control
    - at: 8.992s
      action: kill
      target: {role: switch, count: 2}
      for: 5.971s
      disk: empty
    - at: 9.02s
      action: impair
      target: {role: reflector, rack: 1}
      for: 992ms
      delay: 2ms
      loss: 0.5
      reorder: 0.05
    - at: 9.055s
      action: partition
      target: {role: reflector}
      for: 11ms
      plane: all
    - at: 9.173s
      action: link_blackhole
      target: {role: switch, rack: 10, df: true}
      for: 305ms
      direction: to_rack
    - at: 9.739s
      action: kill
      target: {role: switch, rack: 9, df: true}
      for: 2.332s
      disk: corrupt
    - at: 9.75s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 4.388s
      disk: old
    - at: 9.752s
      action: kill
      target: {role: reflector, rack: 8, count: 1}
      for: 1.927s
      disk: old
    - at: 10.255s
      action: partition
      target: {role: switch, site: 0}
      for: 7.653s
      repeat: 4
      every: 5.201s
      plane: control
    - at: 10.257s
      action: partition
      target: {role: any, site: 0}
      for: 1.45s
      repeat: 4
      every: 1.281s
      plane: control
      one_way: true
    - at: 10.884s
      action: link_blackhole
      target: {role: rack, rack: 2, count: 1}
      for: 2.857s
      direction: to_switch
    - at: 11.981s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 1.213s
      repeat: 2
      every: 2.482s
      disk: old
    - at: 12.668s
      action: partition
      target: {role: any, site: 0}
      for: 2.53s
      from: {role: switch, rack: 2}
      plane: data
      one_way: true
    - at: 12.717s
      action: pause
      target: {role: reflector, index: [1]}
      for: 2.087s
    - at: 12.766s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.765s
      repeat: 3
      every: 4.976s
      direction: to_switch
    - at: 12.779s
      action: pause
      target: {role: reflector, rack: 4, count: 1}
      for: 3.919s
    - at: 13.211s
      action: link_blackhole
      target: {role: rack, index: [0]}
      direction: to_switch
    - at: 13.813s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 4.177s
      from: {role: switch, rack: 2}
      plane: control
      one_way: true
    - at: 14.133s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 2.441s
      repeat: 2
      every: 2.336s
      disk: corrupt
    - at: 14.923s
      action: drain
      target: {role: switch, index: [0]}
    - at: 14.953s
      action: partition
      target: {role: any, site: 0}
      for: 6.861s
      from: {role: switch, index: [0]}
      plane: control
    - at: 14.964s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 1.094s
      disk: old
    - at: 14.971s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 2.537s
      repeat: 4
      every: 4.55s
      delay: 48ms
    - at: 15.05s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 181ms
      repeat: 4
      every: 321ms
      direction: to_rack
    - at: 15.113s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 1.49s
      from: {role: switch, rack: 1, df: true}
      plane: all
      one_way: true
    - at: 15.226s
      action: kill
      target: {role: reflector, count: 1}
      for: 2.294s
      disk: keep
    - at: 15.481s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 1.528s
      disk: corrupt
    - at: 17.02s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 1.687s
      repeat: 3
      every: 2.666s
      direction: to_rack
    - at: 17.538s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 7.633s
      disk: old
    - at: 17.564s
      action: impair
      target: {role: any, count: 1}
      for: 2.851s
      repeat: 3
      every: 2.139s
      delay: 2ms
      jitter: 3ms
      reorder: 0.05
    - at: 17.587s
      action: impair
      target: {role: switch, rack: 10, count: 1}
      for: 2.911s
      repeat: 4
      every: 1.686s
      jitter: 2ms
    - at: 17.613s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 5.149s
      delay: 19ms
    - at: 17.841s
      action: kill
      target: {role: any, rack: 1}
      for: 3.546s
      disk: empty
    - at: 17.993s
      action: kill
      target: {role: switch, index: [2]}
      for: 1.136s
      repeat: 4
      every: 1.902s
      disk: old
    - at: 18.044s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 959ms
      disk: old
    - at: 18.708s
      action: link_down
      target: {role: link, rack: 2, count: 1}
      for: 903ms
    - at: 19.079s
      action: partition
      target: {role: reflector, rack: 1}
      for: 1.385s
      from: {role: switch, index: [2, 1]}
      plane: all
    - at: 19.079s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 832ms
      repeat: 4
      every: 773ms
    - at: 19.854s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 6.918s
      direction: both
    - at: 20.294s
      action: impair
      target: {role: rack, count: 2}
      for: 7.081s
      jitter: 1ms
      reorder: 0.05
    - at: 20.299s
      action: pause
      target: {role: reflector}
      for: 1.232s
    - at: 20.47s
      action: drain
      target: {role: switch, count: 1}
      for: 203ms
      repeat: 4
      every: 410ms
    - at: 20.927s
      action: clock_skew
      target: {role: switch, rack: 0, df: true}
      for: 5.767s
      offset: 1h40m58.091s
