# Every copy of a move is lost, and the VM is deleted. An old disk then gives a restarted switch the earlier location.
seed: 9502784
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [1, 2]
    segments: 27
    vms: 144
    segment_size_zipf: 1
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 160ms
      action: pause
      target: {role: switch, index: [5, 3]}
      for: 4.177s
      repeat: 3
      every: 3.618s
    - at: 801ms
      action: evacuate
      target: {role: rack, rack: 7}
      for: 365ms
      moves_per_second: 1000
    - at: 994ms
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 1.563s
      disk: old
    - at: 994ms
      action: link_blackhole
      target: {role: switch, site: 0, count: 2}
      for: 953ms
      direction: to_rack
    - at: 2.558s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 13ms
      moves_per_second: 1000
    - at: 2.615s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 1.351s
      repeat: 4
      every: 2.682s
      direction: both
    - at: 4.139s
      action: clock_skew
      target: {role: switch, rack: 8, count: 1}
      for: 4.803s
      offset: -309ms
    - at: 4.153s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 772ms
      reorder: 0.5
    - at: 4.153s
      action: link_blackhole
      target: {role: link, rack: 9, count: 1}
      for: 1.053s
      direction: to_rack
    - at: 4.201s
      action: pause
      target: {role: any, rack: 7}
      for: 1.712s
    - at: 4.236s
      action: link_down
      target: {role: link, rack: 6, index: [0]}
      for: 3.738s
    - at: 4.259s
      action: partition
      target: {role: switch, count: 2}
      for: 48ms
      plane: control
      one_way: true
    - at: 4.351s
      action: kill
      target: {role: switch, count: 1}
      for: 1.751s
      disk: keep
    - at: 4.352s
      action: pause
      target: {role: any, rack: 5}
      for: 1.302s
    - at: 4.357s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 1.486s
    - at: 4.361s
      action: clock_skew
      target: {role: reflector}
      for: 383ms
      offset: 131ms
    - at: 4.43s
      action: pause
      target: {role: reflector, index: [0]}
      for: 7.216s
    - at: 4.485s
      action: full_disk
      target: {role: reflector, rack: 7, count: 1}
      for: 13ms
      repeat: 3
      every: 10ms
    - at: 4.495s
      action: drain
      target: {role: switch, rack: 5, count: 1}
      for: 3.139s
    - at: 4.548s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 123ms
      delay: 13ms
      loss: 0.05
    - at: 5.057s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 682ms
    - at: 5.52s
      action: partition
      target: {role: any, site: 0}
      for: 113ms
      from: {role: reflector, rack: 6, count: 1}
      plane: all
      one_way: true
    - at: 5.53s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 679ms
      from: {role: reflector, index: [0, 1]}
      plane: all
    - at: 5.637s
      action: pause
      target: {role: reflector}
      for: 11ms
      repeat: 4
      every: 31ms
    - at: 5.725s
      action: drain
      target: {role: switch, index: [0]}
      for: 639ms
    - at: 5.786s
      action: kill
      target: {role: reflector}
      for: 164ms
      disk: keep
    - at: 5.833s
      action: link_down
      target: {role: link, rack: 5, count: 1}
      for: 69ms
    - at: 5.852s
      action: impair
      target: {role: rack, rack: 1, count: 1}
      for: 1.688s
      repeat: 4
      every: 1.766s
      jitter: 42ms
      loss: 0.5
      reorder: 0.05
    - at: 5.992s
      action: link_down
      target: {role: rack, rack: 7, count: 1}
      for: 4.958s
    - at: 6.042s
      action: link_blackhole
      target: {role: switch, rack: 7, df: true}
      for: 1.63s
      direction: to_rack
    - at: 6.236s
      action: partition
      target: {role: any, rack: 0}
      for: 6.156s
      from: {role: switch, count: 2}
      plane: control
    - at: 6.366s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 545ms
    - at: 6.38s
      action: impair
      target: {role: link, count: 1}
      for: 4.14s
      delay: 242ms
      jitter: 3ms
      loss: 0.2
    - at: 6.79s
      action: kill
      target: {role: reflector}
      for: 2.898s
      disk: empty
    - at: 6.936s
      action: partition
      target: {role: switch, rack: 8, count: 1}
      for: 3.231s
      from: {role: any, count: 2}
      plane: all
    - at: 7.077s
      action: clock_skew
      target: {role: rack, site: 0, count: 1}
      for: 839ms
      repeat: 2
      every: 542ms
      offset: -67ms
    - at: 7.564s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 6.28s
      direction: to_switch
    - at: 7.569s
      action: clock_skew
      target: {role: rack, rack: 3, count: 1}
      for: 4.429s
      offset: -105ms
    - at: 7.921s
      action: clock_skew
      target: {role: rack, rack: 8, count: 1}
      for: 2.554s
      offset: -174ms
    - at: 8.02s
      action: pause
      target: {role: any, count: 2}
      for: 12ms
    - at: 8.296s
      action: kill
      target: {role: reflector, rack: 7, count: 1}
      for: 2.807s
      disk: keep
    - at: 8.883s
      action: impair
      target: {role: rack, index: [5]}
      for: 1.082s
      repeat: 3
      every: 2.32s
      reorder: 0.05
    - at: 9.174s
      action: kill
      target: {role: any, index: [1]}
      for: 1.445s
      disk: keep
    - at: 9.284s
      action: kill
      target: {role: switch, count: 2}
      for: 904ms
      disk: old
    - at: 9.574s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.76s
      moves_per_second: 1000
    - at: 10.316s
      action: kill
      target: {role: reflector}
      for: 5.053s
      disk: empty
    - at: 10.717s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 2.657s
      repeat: 3
      every: 4.094s
      direction: both
    - at: 11.815s
      action: link_down
      target: {role: link, rack: 7, index: [0]}
      for: 4.239s
    - at: 11.943s
      action: partition
      target: {role: any, site: 0}
      for: 1.981s
      plane: data
    - at: 12.034s
      action: partition
      target: {role: any, rack: 5, count: 1}
      for: 2.096s
      plane: data
      one_way: true
    - at: 12.382s
      action: link_down
      target: {role: rack, index: [8, 6]}
      for: 537ms
    - at: 12.735s
      action: drain
      target: {role: switch, rack: 5}
      for: 759ms
    - at: 13.06s
      action: kill
      target: {role: switch, site: 0}
      for: 886ms
      disk: old
    - at: 13.534s
      action: drain
      target: {role: switch, count: 1}
      for: 1.665s
    - at: 14.157s
      action: clock_skew
      target: {role: reflector, rack: 6, count: 1}
      for: 3.161s
      offset: 22ms
    - at: 14.188s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 328ms
      repeat: 3
      every: 321ms
    - at: 14.339s
      action: link_down
      target: {role: link, count: 1}
      for: 1.599s
      repeat: 3
      every: 1.579s
    - at: 14.403s
      action: link_blackhole
      target: {role: switch, rack: 8, count: 1}
      for: 1.503s
      direction: both
    - at: 14.413s
      action: kill
      target: {role: reflector, rack: 8, count: 1}
      for: 315ms
      repeat: 4
      every: 421ms
      disk: keep
    - at: 14.977s
      action: impair
      target: {role: link, rack: 8, index: [0]}
      for: 2.194s
      delay: 3ms
      reorder: 0.5
    - at: 15.191s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.696s
      repeat: 4
      every: 3.553s
    - at: 15.328s
      action: impair
      target: {role: switch, rack: 7, count: 1}
      for: 2.245s
      delay: 14ms
      jitter: 1ms
    - at: 16.389s
      action: kill
      target: {role: reflector, rack: 0}
      for: 70ms
      disk: keep
    - at: 17.604s
      action: clock_skew
      target: {role: reflector, site: 0, count: 2}
      for: 246ms
      offset: 2m49.474s
    - at: 17.77s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 985ms
      direction: to_rack
    - at: 17.779s
      action: link_down
      target: {role: link, count: 1}
      for: 2.085s
    - at: 17.851s
      action: kill
      target: {role: switch, site: 0, count: 2}
      for: 3.995s
      disk: old
    - at: 18.735s
      action: link_blackhole
      target: {role: rack, rack: 8, count: 1}
      for: 1.714s
      direction: to_switch
    - at: 19.34s
      action: pause
      target: {role: switch, rack: 6, df: true}
      for: 789ms
    - at: 19.664s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 633ms
      disk: old
    - at: 20.834s
      action: link_down
      target: {role: link, count: 1}
      for: 1.536s
      repeat: 3
      every: 1.786s
    - at: 21.219s
      action: impair
      target: {role: rack, count: 1}
      for: 93ms
      delay: 13ms
      loss: 0.2
      reorder: 0.5
    - at: 21.585s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.656s
      from: {role: switch, index: [2, 5]}
      plane: data
      one_way: true
    - at: 21.604s
      action: impair
      target: {role: reflector, rack: 7, count: 1}
      for: 720ms
      delay: 25ms
      jitter: 3ms
      loss: 1
    - at: 22.253s
      action: link_down
      target: {role: link, count: 1}
      for: 3.005s
      repeat: 2
      every: 2.69s
    - at: 22.651s
      action: partition
      target: {role: switch, rack: 8, df: true}
      for: 3.723s
      from: {role: reflector}
      plane: all
      one_way: true
    - at: 23.657s
      action: partition
      target: {role: any, site: 0}
      for: 1.657s
      repeat: 4
      every: 1.106s
      from: {role: reflector, rack: 0, count: 1}
      plane: control
    - at: 23.696s
      action: impair
      target: {role: reflector, rack: 8}
      for: 1.517s
      reorder: 0.05
    - at: 25.681s
      action: pause
      target: {role: switch, site: 0}
      for: 2.327s
      repeat: 4
      every: 4.599s
    - at: 25.833s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 22ms
      direction: both
    - at: 25.86s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 2.885s
      disk: empty
    - at: 25.953s
      action: pause
      target: {role: reflector, index: [1]}
      for: 560ms
    - at: 26.181s
      action: slow_disk
      target: {role: reflector, site: 0}
      for: 3.197s
      delay: 89ms
    - at: 26.864s
      action: impair
      target: {role: reflector, rack: 6}
      for: 4.917s
      delay: 83ms
    - at: 26.868s
      action: link_blackhole
      target: {role: rack, rack: 10}
      for: 6.897s
      direction: to_rack
    - at: 27.35s
      action: impair
      target: {role: reflector, rack: 7}
      for: 2.045s
      loss: 0.5
    - at: 27.538s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 284ms
      direction: to_switch
    - at: 28.795s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 2.019s
      plane: all
      one_way: true
    - at: 28.972s
      action: slow_disk
      target: {role: reflector, site: 0}
      for: 681ms
      delay: 16ms
    - at: 30.642s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 1.341s
      repeat: 3
      every: 994ms
      offset: -3.769s
    - at: 30.765s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 2.34s
      disk: old
    - at: 30.95s
      action: impair
      target: {role: switch, rack: 5, count: 1}
      for: 517ms
      delay: 4ms
      loss: 0.2
    - at: 30.981s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 1.218s
    - at: 31.546s
      action: impair
      target: {role: link, site: 0, count: 1}
      for: 4.194s
      loss: 0.05
      reorder: 0.05
    - at: 31.729s
      action: kill
      target: {role: reflector, rack: 8}
      for: 2.07s
      disk: empty
    - at: 31.734s
      action: kill
      target: {role: switch, count: 1}
      for: 2.149s
      disk: corrupt
    - at: 31.821s
      action: impair
      target: {role: reflector, rack: 8}
      delay: 16ms
      loss: 0.05
      reorder: 0.05
    - at: 31.945s
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 3.366s
      repeat: 3
      every: 7.299s
    - at: 31.979s
      action: pause
      target: {role: any, count: 2}
      for: 241ms
    - at: 32.125s
      action: clock_skew
      target: {role: reflector}
      offset: -37ms
    - at: 32.129s
      action: partition
      target: {role: switch, index: [4, 1]}
      for: 5.383s
      plane: data
      one_way: true
    - at: 32.231s
      action: link_down
      target: {role: link, rack: 7, count: 1}
      for: 1.133s
    - at: 32.423s
      action: link_down
      target: {role: rack, site: 0}
      for: 11ms
    - at: 33.161s
      action: kill
      target: {role: reflector, rack: 9, count: 1}
      disk: keep
    - at: 33.259s
      action: impair
      target: {role: reflector, rack: 8, count: 1}
      for: 103ms
      delay: 2ms
      reorder: 0.5
    - at: 33.455s
      action: partition
      target: {role: switch, index: [1, 2]}
      for: 7.152s
      from: {role: switch, rack: 8, count: 1}
      plane: all
    - at: 33.715s
      action: link_down
      target: {role: rack, rack: 0}
      for: 5.308s
    - at: 33.885s
      action: partition
      target: {role: switch, count: 2}
      for: 737ms
      from: {role: reflector, index: [0]}
      plane: control
    - at: 33.927s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.981s
      repeat: 3
      every: 1.451s
      direction: both
    - at: 34.081s
      action: kill
      target: {role: reflector, rack: 8}
      disk: corrupt
