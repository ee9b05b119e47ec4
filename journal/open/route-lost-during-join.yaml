# Reflectors fail in turn, and joins wait for their recoveries. An address that was acknowledged during a join used to stay lost.
seed: 1
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 16
    links_per_rack: [2, 2]
    segments: 36
    vms: 144
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 36}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.111s
    segment_hold_down: 2.76s
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 30
    move_zipf: 1.2
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 262ms
      action: clock_skew
      target: {role: any, site: 0, count: 2}
      for: 5.968s
      offset: 5h7m24.858s
    - at: 606ms
      action: link_down
      target: {role: link, rack: 12, df: true}
      for: 519ms
    - at: 660ms
      action: slow_disk
      target: {role: reflector, site: 0}
      for: 595ms
      repeat: 2
      every: 584ms
      delay: 148ms
    - at: 723ms
      action: kill
      target: {role: any, rack: 12, count: 1}
      for: 638ms
      disk: corrupt
    - at: 1.129s
      action: kill
      target: {role: reflector, rack: 12, count: 1}
      for: 86ms
      disk: corrupt
    - at: 1.237s
      action: link_blackhole
      target: {role: switch, index: [6]}
      for: 18ms
      direction: both
    - at: 1.306s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 5.151s
      delay: 75ms
    - at: 1.38s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 130ms
      plane: data
      one_way: true
    - at: 1.938s
      action: link_blackhole
      target: {role: switch, rack: 12, df: true}
      for: 1.044s
      direction: both
    - at: 1.938s
      action: clock_skew
      target: {role: rack, site: 1, count: 1}
      for: 1.008s
      repeat: 2
      every: 1.075s
      offset: 20m28.079s
    - at: 2.241s
      action: link_down
      target: {role: link, count: 2}
      for: 1.538s
    - at: 2.437s
      action: kill
      target: {role: reflector}
      for: 985ms
      repeat: 4
      every: 755ms
      disk: corrupt
    - at: 2.437s
      action: impair
      target: {role: switch, rack: 12, count: 1}
      for: 1.364s
      delay: 34ms
      jitter: 7ms
      loss: 0.2
      reorder: 0.5
    - at: 2.496s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 587ms
      offset: 3h58m32.951s
    - at: 3.699s
      action: pause
      target: {role: reflector, index: [0]}
      for: 7.181s
    - at: 4.21s
      action: pause
      target: {role: any, rack: 12, count: 1}
      for: 238ms
    - at: 4.896s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 2.115s
      plane: all
      one_way: true
    - at: 5.269s
      action: partition
      target: {role: any, site: 0}
      for: 90ms
      plane: data
      one_way: true
    - at: 5.434s
      action: kill
      target: {role: reflector, index: [0]}
      for: 795ms
      disk: keep
    - at: 5.578s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 24ms
      moves_per_second: 200
    - at: 5.605s
      action: pause
      target: {role: switch, index: [2, 0]}
      for: 4.192s
    - at: 6.16s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 1.482s
      disk: old
    - at: 6.208s
      action: drain
      target: {role: switch, rack: 5, df: true}
      for: 131ms
      repeat: 3
      every: 186ms
    - at: 6.638s
      action: impair
      target: {role: any, site: 0}
      for: 235ms
      delay: 262ms
      loss: 1
    - at: 6.773s
      action: partition
      target: {role: switch, site: 0}
      for: 2.092s
      from: {role: reflector, rack: 12, count: 1}
      plane: control
    - at: 8.083s
      action: partition
      target: {role: any, site: 0}
      for: 5.027s
      from: {role: reflector}
      plane: all
      one_way: true
    - at: 8.265s
      action: impair
      target: {role: reflector, count: 1}
      for: 896ms
      delay: 2ms
      jitter: 1ms
      loss: 0.5
      reorder: 0.05
    - at: 8.373s
      action: partition
      target: {role: any, site: 1}
      for: 382ms
      plane: data
    - at: 8.543s
      action: pause
      target: {role: switch, index: [1, 3]}
      for: 936ms
      repeat: 4
      every: 2.342s
    - at: 8.753s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 16ms
      moves_per_second: 200
    - at: 8.815s
      action: link_down
      target: {role: switch, rack: 12}
      for: 86ms
    - at: 8.952s
      action: impair
      target: {role: reflector}
      for: 700ms
      delay: 8ms
      jitter: 57ms
    - at: 9.494s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 2.944s
      repeat: 2
      every: 2.373s
    - at: 9.697s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 4.222s
      moves_per_second: 200
    - at: 10.358s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 7.596s
      repeat: 2
      every: 6.984s
      moves_per_second: 200
    - at: 10.88s
      action: link_blackhole
      target: {role: link, rack: 14, count: 1}
      for: 1.546s
      repeat: 2
      every: 2.004s
      direction: to_switch
    - at: 11.36s
      action: link_down
      target: {role: link, rack: 12, df: true}
      for: 5.565s
    - at: 12.392s
      action: link_blackhole
      target: {role: switch, rack: 12}
      for: 37ms
      direction: to_switch
    - at: 13.331s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 1.234s
      repeat: 3
      every: 1.484s
      from: {role: any, index: [3]}
      plane: all
    - at: 14.197s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 4.79s
    - at: 14.197s
      action: drain
      target: {role: switch, site: 0}
      for: 3.028s
    - at: 14.658s
      action: impair
      target: {role: any, rack: 12}
      for: 4.978s
      loss: 0.2
      reorder: 0.5
    - at: 14.949s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 706ms
      repeat: 2
      every: 894ms
      moves_per_second: 1000
    - at: 15.612s
      action: link_down
      target: {role: link, count: 2}
      for: 1.047s
      repeat: 4
      every: 546ms
    - at: 15.711s
      action: kill
      target: {role: reflector, index: [2, 3]}
      for: 1.304s
      repeat: 2
      every: 2.092s
      disk: corrupt
    - at: 15.918s
      action: link_blackhole
      target: {role: link, rack: 12, count: 1}
      for: 137ms
      direction: to_rack
    - at: 16.167s
      action: kill
      target: {role: reflector}
      for: 5.136s
      repeat: 4
      every: 5.212s
      disk: old
    - at: 17.495s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 794ms
    - at: 17.659s
      action: impair
      target: {role: switch, rack: 8}
      for: 1.793s
      repeat: 3
      every: 5.003s
      delay: 30ms
      jitter: 9ms
      loss: 0.2
    - at: 17.946s
      action: partition
      target: {role: reflector, index: [1]}
      for: 6.921s
      from: {role: reflector, index: [3, 0]}
      plane: data
    - at: 17.959s
      action: link_blackhole
      target: {role: link, rack: 12, count: 1}
      for: 632ms
      repeat: 2
      every: 418ms
      direction: both
    - at: 18.064s
      action: partition
      target: {role: any, site: 0}
      for: 4.793s
      from: {role: any, rack: 12}
      plane: all
    - at: 18.123s
      action: link_blackhole
      target: {role: link, rack: 12, count: 1}
      for: 1.554s
      repeat: 2
      every: 841ms
      direction: to_rack
    - at: 18.553s
      action: impair
      target: {role: switch, rack: 15, count: 1}
      for: 673ms
      delay: 3ms
      reorder: 0.05
    - at: 18.988s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1, 0]}
      for: 295ms
      direction: to_switch
    - at: 19.169s
      action: link_blackhole
      target: {role: switch, rack: 12}
      for: 397ms
      direction: to_rack
    - at: 19.282s
      action: link_down
      target: {role: switch, rack: 12}
      for: 655ms
    - at: 19.564s
      action: kill
      target: {role: reflector, count: 3}
      for: 4.849s
      disk: keep
    - at: 19.637s
      action: partition
      target: {role: switch, index: [3]}
      for: 7.734s
      repeat: 3
      every: 6.156s
      plane: all
    - at: 19.692s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 2.484s
    - at: 19.747s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 2.135s
      moves_per_second: 1000
    - at: 19.805s
      action: impair
      target: {role: reflector}
      for: 526ms
      delay: 59ms
      loss: 0.01
      reorder: 0.5
    - at: 21.312s
      action: drain
      target: {role: switch, index: [3]}
      for: 409ms
    - at: 21.699s
      action: pause
      target: {role: switch, index: [3, 5]}
      for: 6.864s
    - at: 21.741s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 1.23s
      disk: corrupt
    - at: 22.117s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 40ms
    - at: 22.58s
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 528ms
    - at: 22.584s
      action: impair
      target: {role: switch, count: 3}
      for: 549ms
      repeat: 4
      every: 1.317s
      jitter: 41ms
      loss: 0.05
      reorder: 0.5
    - at: 22.594s
      action: link_blackhole
      target: {role: link, rack: 12, index: [0]}
      for: 744ms
      direction: both
    - at: 22.595s
      action: clock_skew
      target: {role: rack, rack: 12, count: 1}
      for: 5.583s
      offset: 2h10m12.528s
    - at: 22.598s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 900ms
      repeat: 2
      every: 610ms
      plane: control
      one_way: true
    - at: 22.603s
      action: partition
      target: {role: any, site: 1}
      for: 12ms
      from: {role: reflector, count: 2}
      plane: data
    - at: 22.604s
      action: kill
      target: {role: reflector, index: [2]}
      for: 1.595s
      repeat: 3
      every: 1.134s
      disk: corrupt
    - at: 22.665s
      action: kill
      target: {role: reflector, rack: 12, count: 1}
      for: 3.962s
      disk: keep
    - at: 22.733s
      action: partition
      target: {role: switch, index: [1, 2]}
      for: 1.377s
      repeat: 4
      every: 3.875s
      from: {role: reflector, index: [0, 1]}
      plane: control
    - at: 22.864s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 1.586s
    - at: 23.436s
      action: kill
      target: {role: switch, rack: 12}
      for: 511ms
      repeat: 2
      every: 1.235s
      disk: old
    - at: 24.415s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 2.771s
      repeat: 3
      every: 4.711s
      disk: old
    - at: 24.428s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.099s
      disk: corrupt
    - at: 24.431s
      action: partition
      target: {role: reflector}
      for: 457ms
      from: {role: any, count: 2}
      plane: control
    - at: 25.396s
      action: pause
      target: {role: reflector, rack: 5, count: 1}
      for: 2.037s
      repeat: 4
      every: 1.654s
    - at: 25.49s
      action: impair
      target: {role: switch, rack: 12, count: 1}
      for: 4.249s
      delay: 21ms
      jitter: 17ms
    - at: 25.884s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 4.591s
      direction: to_rack
    - at: 26.195s
      action: link_down
      target: {role: rack, rack: 12}
      for: 964ms
    - at: 26.59s
      action: partition
      target: {role: switch, index: [7]}
      for: 4.638s
      plane: all
    - at: 26.977s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.759s
      moves_per_second: 20
    - at: 27.087s
      action: link_blackhole
      target: {role: link, rack: 12, count: 1}
      for: 703ms
      direction: to_switch
    - at: 27.174s
      action: link_down
      target: {role: link, rack: 10, df: true}
      for: 939ms
    - at: 28.452s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      jitter: 1ms
      reorder: 0.5
    - at: 30.169s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 3.588s
      delay: 13ms
    - at: 30.214s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 2.175s
      repeat: 3
      every: 1.35s
      delay: 66ms
    - at: 30.425s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.587s
      plane: all
    - at: 31.164s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 391ms
    - at: 31.251s
      action: clock_skew
      target: {role: switch, rack: 12, count: 1}
      for: 1.776s
      repeat: 2
      every: 1.303s
      offset: 11ms
    - at: 31.344s
      action: partition
      target: {role: any, rack: 13}
      for: 3.027s
      from: {role: switch, rack: 0}
      plane: data
    - at: 31.637s
      action: kill
      target: {role: any, site: 0}
      for: 41ms
      disk: corrupt
    - at: 32.39s
      action: link_down
      target: {role: link, rack: 12, count: 1}
      for: 449ms
    - at: 33.243s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.406s
      plane: all
    - at: 33.246s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 763ms
      from: {role: any, index: [0]}
      plane: all
    - at: 33.712s
      action: kill
      target: {role: reflector, rack: 12, count: 1}
      for: 1.018s
      disk: keep
    - at: 33.804s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 38ms
      disk: corrupt
