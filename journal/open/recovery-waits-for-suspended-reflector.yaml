# Every reflector has lost its table, and the others wait for one that is cut off for 0.8 s, so joins are late.
seed: 960100627
topology:
    sites: 3
    reflectors_per_site: 3
    switches: 6
    racks: 7
    links_per_rack: [1, 2]
    segments: 29
    vms: 126
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 33s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 816ms
      action: partition
      target: {role: any, count: 1}
      for: 4.072s
      plane: control
    - at: 2.336s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 126ms
      jitter: 10ms
      reorder: 0.5
    - at: 2.56s
      action: full_disk
      target: {role: reflector, index: [6]}
      for: 551ms
    - at: 2.725s
      action: kill
      target: {role: reflector, index: [4]}
      for: 1.986s
      disk: old
    - at: 2.795s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.374s
      direction: to_rack
    - at: 3.843s
      action: clock_skew
      target: {role: reflector, count: 2}
      for: 1.68s
      repeat: 4
      every: 3.467s
      offset: 4m38.731s
    - at: 3.944s
      action: drain
      target: {role: switch, site: 2, count: 1}
      for: 6.809s
    - at: 3.975s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 6.262s
      direction: to_rack
    - at: 4.178s
      action: kill
      target: {role: reflector}
      for: 75ms
      repeat: 4
      every: 62ms
      disk: empty
    - at: 4.739s
      action: partition
      target: {role: switch, index: [2]}
      for: 7.845s
      from: {role: switch, count: 1}
      plane: control
    - at: 4.781s
      action: pause
      target: {role: any, rack: 2}
      for: 1.686s
    - at: 5.127s
      action: kill
      target: {role: any, count: 1}
      for: 2.721s
      repeat: 3
      every: 1.669s
      disk: corrupt
    - at: 5.457s
      action: impair
      target: {role: reflector}
      for: 3.735s
      delay: 23ms
      loss: 0.01
    - at: 5.665s
      action: kill
      target: {role: reflector, index: [6, 1]}
      for: 5.683s
      repeat: 2
      every: 2.882s
      disk: old
    - at: 6.428s
      action: impair
      target: {role: switch, rack: 2, df: true}
      for: 901ms
      jitter: 60ms
    - at: 6.443s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 24ms
    - at: 7.44s
      action: drain
      target: {role: switch, rack: 6, count: 1}
      for: 898ms
    - at: 7.572s
      action: pause
      target: {role: reflector, count: 1}
      for: 1.621s
    - at: 8.413s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 2.763s
      delay: 191ms
    - at: 8.511s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 4.358s
      repeat: 4
      every: 3.239s
    - at: 8.706s
      action: impair
      target: {role: link, rack: 0, index: [0]}
      for: 31ms
      delay: 60ms
      jitter: 19ms
      loss: 1
      reorder: 0.5
    - at: 9.542s
      action: partition
      target: {role: any, count: 1}
      for: 797ms
      plane: control
      one_way: true
    - at: 10.417s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 13ms
      from: {role: reflector}
      plane: all
    - at: 10.446s
      action: kill
      target: {role: switch, count: 2}
      for: 5.748s
      repeat: 3
      every: 14.758s
      disk: empty
    - at: 11.497s
      action: partition
      target: {role: switch, rack: 6, count: 1}
      for: 6.902s
      from: {role: any, rack: 0, count: 1}
      plane: data
    - at: 11.607s
      action: impair
      target: {role: reflector}
      for: 3.206s
      repeat: 4
      every: 3.191s
      jitter: 1ms
      reorder: 0.05
    - at: 11.863s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 71ms
    - at: 12.9s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 89ms
      delay: 6ms
      jitter: 1ms
      loss: 0.2
    - at: 13.342s
      action: link_blackhole
      target: {role: switch, site: 1, count: 1}
      for: 1.816s
      direction: to_switch
    - at: 14.965s
      action: pause
      target: {role: reflector}
      for: 3.058s
    - at: 15.553s
      action: link_down
      target: {role: link, count: 1}
      for: 5.241s
      repeat: 3
      every: 7.351s
    - at: 15.564s
      action: drain
      target: {role: switch, site: 1}
      for: 2.767s
    - at: 15.634s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 2.208s
      from: {role: switch, site: 0, count: 2}
      plane: all
    - at: 15.948s
      action: kill
      target: {role: switch, site: 0}
      for: 1.364s
      disk: corrupt
    - at: 16.563s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 2.557s
      repeat: 3
      every: 3.108s
      moves_per_second: 1000
    - at: 16.567s
      action: link_down
      target: {role: switch, rack: 0}
      for: 1.64s
    - at: 16.567s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 1.043s
      repeat: 2
      every: 2.924s
      direction: to_rack
    - at: 16.568s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 2.596s
    - at: 16.571s
      action: link_blackhole
      target: {role: rack, rack: 2, count: 1}
      for: 6.234s
      direction: to_switch
    - at: 17.305s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 74ms
      repeat: 2
      every: 130ms
    - at: 17.316s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 730ms
      moves_per_second: 20
    - at: 17.396s
      action: clock_skew
      target: {role: reflector, index: [5]}
      for: 1.608s
      offset: -1.984s
    - at: 17.453s
      action: pause
      target: {role: switch, count: 2}
      for: 80ms
    - at: 17.489s
      action: kill
      target: {role: reflector, rack: 6}
      for: 3.237s
      disk: old
    - at: 17.635s
      action: drain
      target: {role: switch, site: 2, count: 1}
      for: 5.494s
    - at: 17.853s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 342ms
      repeat: 2
      every: 668ms
      direction: to_switch
    - at: 17.857s
      action: pause
      target: {role: reflector, count: 1}
      for: 6.231s
    - at: 17.858s
      action: kill
      target: {role: any, count: 2}
      for: 1.05s
      repeat: 2
      every: 1.305s
      disk: old
    - at: 18.116s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 3.473s
    - at: 18.47s
      action: link_blackhole
      target: {role: rack, site: 2}
      for: 700ms
      direction: both
    - at: 18.654s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 39ms
      disk: corrupt
    - at: 18.697s
      action: clock_skew
      target: {role: rack, count: 1}
      for: 574ms
      offset: 51ms
    - at: 18.703s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 35ms
      disk: corrupt
    - at: 18.703s
      action: partition
      target: {role: any, site: 2}
      for: 1.825s
      plane: all
    - at: 18.733s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 1.422s
      direction: to_switch
    - at: 18.746s
      action: impair
      target: {role: switch, site: 0}
      for: 963ms
      repeat: 3
      every: 492ms
      jitter: 3ms
      loss: 0.01
    - at: 19.123s
      action: impair
      target: {role: reflector, count: 2}
      for: 7.616s
      repeat: 2
      every: 16.041s
      reorder: 0.05
    - at: 19.273s
      action: kill
      target: {role: switch, site: 2, count: 2}
      for: 6.671s
      disk: keep
    - at: 19.432s
      action: partition
      target: {role: any, site: 0}
      for: 1.128s
      from: {role: reflector, site: 0}
      plane: control
    - at: 19.629s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 37ms
      disk: empty
    - at: 20.73s
      action: impair
      target: {role: rack, rack: 2, count: 1}
      for: 988ms
      delay: 118ms
    - at: 20.778s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0]}
      for: 6.874s
      repeat: 3
      every: 18.882s
      direction: to_switch
    - at: 20.784s
      action: link_down
      target: {role: switch, rack: 0}
      for: 73ms
    - at: 20.995s
      action: pause
      target: {role: switch, site: 2, count: 1}
      for: 785ms
    - at: 21.436s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.493s
      moves_per_second: 200
    - at: 21.438s
      action: link_blackhole
      target: {role: switch, rack: 4, df: true}
      for: 40ms
      direction: to_switch
    - at: 21.923s
      action: partition
      target: {role: reflector, count: 1}
      for: 838ms
      plane: all
    - at: 22.146s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 2.393s
    - at: 22.901s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 1.383s
      plane: all
    - at: 23.127s
      action: partition
      target: {role: switch, index: [0, 4]}
      for: 3.477s
      from: {role: reflector, site: 2, count: 2}
      plane: control
      one_way: true
    - at: 23.142s
      action: kill
      target: {role: reflector, rack: 6, count: 1}
      for: 211ms
      repeat: 4
      every: 274ms
      disk: old
    - at: 23.353s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 6.461s
      repeat: 4
      every: 5.541s
      delay: 49ms
    - at: 23.5s
      action: partition
      target: {role: reflector, site: 0}
      for: 1.439s
      from: {role: switch, index: [0]}
      plane: data
    - at: 24.676s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 1.433s
      repeat: 2
      every: 1.414s
    - at: 24.875s
      action: kill
      target: {role: reflector}
      for: 512ms
      disk: keep
    - at: 25.068s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 3.461s
      direction: to_switch
    - at: 26.792s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 790ms
      direction: to_switch
    - at: 27.504s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 711ms
      direction: both
    - at: 27.698s
      action: pause
      target: {role: reflector, count: 1}
      for: 3.761s
      repeat: 3
      every: 9.335s
    - at: 27.727s
      action: slow_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 763ms
      delay: 47ms
    - at: 27.774s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 40ms
      repeat: 4
      every: 90ms
      moves_per_second: 20
    - at: 27.808s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 823ms
    - at: 27.942s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 2.722s
      plane: all
    - at: 28.324s
      action: link_down
      target: {role: switch, index: [0]}
      for: 591ms
    - at: 28.502s
      action: kill
      target: {role: reflector, count: 1}
      disk: old
    - at: 28.503s
      action: kill
      target: {role: reflector}
      for: 6.872s
      disk: old
    - at: 28.507s
      action: kill
      target: {role: reflector, rack: 1}
      for: 1.233s
      disk: old
    - at: 28.575s
      action: link_down
      target: {role: link, rack: 5, count: 1}
      for: 1.611s
    - at: 28.925s
      action: kill
      target: {role: reflector, count: 1}
      for: 623ms
      disk: old
    - at: 28.927s
      action: full_disk
      target: {role: reflector, rack: 0}
    - at: 29.223s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 721ms
      plane: control
    - at: 29.709s
      action: pause
      target: {role: any, index: [2, 0]}
      for: 4.994s
    - at: 30.383s
      action: partition
      target: {role: any, count: 1}
      for: 2.58s
      from: {role: switch, site: 1, count: 2}
      plane: control
    - at: 30.424s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 567ms
      from: {role: reflector, count: 1}
      plane: all
    - at: 31.022s
      action: link_blackhole
      target: {role: rack, rack: 2, count: 1}
      for: 3.46s
      direction: to_switch
    - at: 31.652s
      action: kill
      target: {role: switch, index: [0]}
      for: 2.053s
      disk: empty
    - at: 31.783s
      action: impair
      target: {role: reflector, site: 0}
      for: 4.703s
      jitter: 6ms
