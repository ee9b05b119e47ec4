# isolated_drops at 28.5851 s: 02:00:00:00:00:6e in VNI 13 (managed: true): switch-1 dropped packet 716 of flow 94 (rack 5 to 02:00:00:00:00:6e in VNI 13) (no_next_hop) while cut off, although rack 6 via switch-1 works
seed: 76002811
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [1, 2]
    segments: 14
    vms: 126
    site_affinity: 0.8
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.29s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 77ms
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.108s
    - at: 606ms
      action: kill
      target: {role: reflector, index: [1, 0]}
      for: 939ms
      disk: empty
    - at: 878ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.624s
      moves_per_second: 200
    - at: 883ms
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.783s
      repeat: 2
      every: 5.294s
    - at: 940ms
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 1.523s
      delay: 22ms
      jitter: 80ms
    - at: 1.926s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 939ms
      from: {role: reflector, index: [0]}
      plane: data
    - at: 2.323s
      action: kill
      target: {role: any, index: [1]}
      for: 215ms
      disk: old
    - at: 2.366s
      action: partition
      target: {role: any, site: 0}
      for: 3.684s
      from: {role: any, count: 2}
      plane: data
      one_way: true
    - at: 2.468s
      action: partition
      target: {role: any, site: 0}
      for: 1.969s
      plane: data
    - at: 2.611s
      action: impair
      target: {role: link, rack: 0, count: 1}
      for: 1.269s
      loss: 0.5
    - at: 2.63s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.164s
      repeat: 4
      every: 2.303s
      plane: control
    - at: 2.939s
      action: kill
      target: {role: any, rack: 2}
      for: 1.079s
      disk: old
    - at: 3.751s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 663ms
      disk: old
    - at: 3.941s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 751ms
      delay: 249ms
    - at: 4.742s
      action: impair
      target: {role: switch, count: 1}
      for: 629ms
      delay: 6ms
      jitter: 290ms
      loss: 0.01
      reorder: 0.5
    - at: 4.957s
      action: impair
      target: {role: switch, count: 1}
      for: 4.577s
      jitter: 3ms
    - at: 6.037s
      action: pause
      target: {role: reflector}
      for: 939ms
    - at: 6.207s
      action: slow_disk
      target: {role: reflector, rack: 6}
      for: 16ms
      delay: 11ms
    - at: 7.123s
      action: link_blackhole
      target: {role: rack, rack: 2}
      for: 1.82s
      direction: both
    - at: 7.949s
      action: pause
      target: {role: switch, index: [3]}
      for: 778ms
    - at: 8.29s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 12ms
      direction: to_rack
    - at: 8.306s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 2.84s
      offset: -3.704s
    - at: 8.362s
      action: kill
      target: {role: reflector, rack: 3}
      for: 640ms
      disk: empty
    - at: 8.58s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0]}
      for: 1.439s
      repeat: 4
      every: 827ms
      direction: to_rack
    - at: 8.605s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 3.884s
      direction: to_rack
    - at: 9.775s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.009s
    - at: 10.112s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 733ms
      direction: both
    - at: 10.205s
      action: kill
      target: {role: switch, count: 1}
      for: 4.69s
      disk: keep
    - at: 10.891s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 5.982s
    - at: 11.768s
      action: impair
      target: {role: any, rack: 1, count: 1}
      for: 653ms
      repeat: 3
      every: 680ms
      reorder: 0.05
    - at: 11.882s
      action: clock_skew
      target: {role: rack, count: 1}
      for: 3.69s
      offset: -1h4m46.451s
    - at: 11.976s
      action: drain
      target: {role: switch, index: [2]}
      for: 1.346s
    - at: 12.357s
      action: partition
      target: {role: switch, index: [2, 5]}
      for: 6.316s
      plane: control
      one_way: true
    - at: 12.493s
      action: kill
      target: {role: any, count: 2}
      for: 1.306s
      disk: keep
    - at: 13.014s
      action: partition
      target: {role: switch, count: 2}
      for: 622ms
      from: {role: reflector}
      plane: control
    - at: 13.068s
      action: kill
      target: {role: switch, site: 0}
      for: 1.085s
      disk: empty
    - at: 13.083s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 750ms
      plane: all
    - at: 13.252s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.836s
      moves_per_second: 200
    - at: 13.654s
      action: link_down
      target: {role: switch, index: [4]}
      for: 32ms
    - at: 14.26s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 6.776s
    - at: 15.16s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 553ms
      moves_per_second: 20
    - at: 15.209s
      action: kill
      target: {role: reflector, rack: 3, count: 1}
      for: 6.881s
      disk: keep
    - at: 15.687s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 726ms
    - at: 15.818s
      action: kill
      target: {role: switch, count: 2}
      for: 2.588s
      disk: old
    - at: 15.818s
      action: partition
      target: {role: switch, site: 0}
      for: 3.326s
      repeat: 4
      every: 5.004s
      from: {role: switch, site: 0, count: 1}
      plane: all
      one_way: true
    - at: 15.825s
      action: kill
      target: {role: switch, count: 1}
      for: 1.027s
      disk: old
    - at: 17.016s
      action: partition
      target: {role: switch, index: [1, 0]}
      for: 949ms
      repeat: 4
      every: 726ms
      plane: control
    - at: 17.115s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 667ms
      direction: both
    - at: 17.281s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.289s
      moves_per_second: 1000
    - at: 17.77s
      action: kill
      target: {role: reflector, index: [0]}
      for: 3.459s
      repeat: 3
      every: 5.053s
      disk: old
    - at: 17.903s
      action: link_down
      target: {role: link, count: 1}
      for: 7.036s
      repeat: 2
      every: 3.58s
    - at: 17.999s
      action: partition
      target: {role: switch, site: 0}
      for: 7.774s
      repeat: 3
      every: 6.559s
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 19.023s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.257s
      moves_per_second: 1000
    - at: 19.139s
      action: pause
      target: {role: switch, rack: 2, df: true}
      for: 814ms
    - at: 19.597s
      action: pause
      target: {role: switch, index: [2]}
      for: 633ms
    - at: 19.632s
      action: impair
      target: {role: rack, count: 2}
      for: 1.003s
      loss: 0.5
      reorder: 0.5
    - at: 19.688s
      action: slow_disk
      target: {role: reflector}
      for: 1.09s
      delay: 1.819s
    - at: 20.463s
      action: kill
      target: {role: reflector, rack: 0}
      for: 918ms
      repeat: 3
      every: 606ms
      disk: old
    - at: 20.498s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 633ms
      disk: old
    - at: 20.51s
      action: kill
      target: {role: any, index: [0, 1]}
      for: 19ms
      disk: old
    - at: 21.163s
      action: impair
      target: {role: rack, index: [0, 4]}
      for: 975ms
      delay: 14ms
      reorder: 0.05
    - at: 21.205s
      action: kill
      target: {role: switch, rack: 2}
      for: 160ms
      repeat: 4
      every: 264ms
      disk: keep
    - at: 21.383s
      action: impair
      target: {role: any, count: 1}
      for: 2.345s
      jitter: 15ms
      loss: 0.2
    - at: 21.387s
      action: kill
      target: {role: reflector}
      for: 4.714s
      disk: old
    - at: 21.388s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 762ms
      moves_per_second: 1000
    - at: 21.983s
      action: drain
      target: {role: switch, index: [2]}
      for: 1.05s
    - at: 22.212s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 1.586s
    - at: 22.934s
      action: partition
      target: {role: reflector, site: 0}
      for: 31ms
      repeat: 3
      every: 28ms
      plane: data
    - at: 23.124s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      for: 2.788s
      repeat: 2
      every: 2.081s
      from: {role: switch, rack: 0}
      plane: all
    - at: 23.285s
      action: slow_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 1.181s
      repeat: 3
      every: 1.893s
      delay: 238ms
    - at: 23.495s
      action: slow_disk
      target: {role: reflector, index: [1, 0]}
      for: 4.296s
      delay: 91ms
    - at: 23.7s
      action: partition
      target: {role: reflector, count: 2}
      for: 3.505s
      repeat: 3
      every: 2.087s
      from: {role: switch, rack: 2, df: true}
      plane: all
      one_way: true
    - at: 24.951s
      action: drain
      target: {role: switch, count: 2}
      for: 1.222s
    - at: 24.991s
      action: partition
      target: {role: switch, count: 1}
      for: 824ms
      plane: data
      one_way: true
    - at: 25.048s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 4.057s
      disk: empty
    - at: 25.28s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 4.307s
    - at: 25.439s
      action: link_blackhole
      target: {role: rack, rack: 1}
      for: 36ms
      direction: both
    - at: 25.778s
      action: partition
      target: {role: any, site: 0}
      for: 4.205s
      plane: control
    - at: 25.826s
      action: pause
      target: {role: reflector, rack: 1}
      for: 4.569s
    - at: 26.174s
      action: link_blackhole
      target: {role: link, rack: 5, count: 1}
      for: 1.91s
      direction: to_rack
    - at: 26.223s
      action: link_down
      target: {role: link, rack: 2, index: [0]}
      for: 680ms
    - at: 26.23s
      action: pause
      target: {role: switch, index: [5]}
      for: 657ms
    - at: 26.257s
      action: drain
      target: {role: switch, index: [2]}
      for: 3.991s
    - at: 26.517s
      action: partition
      target: {role: any, site: 0}
      for: 2.498s
      from: {role: switch, index: [5]}
      plane: all
      one_way: true
    - at: 26.521s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 2.269s
      direction: to_rack
    - at: 26.553s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 3.511s
    - at: 26.562s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 1.417s
      disk: keep
    - at: 26.565s
      action: pause
      target: {role: reflector, index: [0]}
      for: 1.96s
    - at: 26.709s
      action: partition
      target: {role: any, site: 0}
      for: 3.494s
      plane: all
    - at: 26.737s
      action: link_down
      target: {role: rack, rack: 2, count: 1}
      for: 2.657s
    - at: 26.887s
      action: partition
      target: {role: switch, rack: 2, df: true}
      for: 825ms
      from: {role: reflector, index: [0]}
      plane: control
    - at: 27.07s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 1.276s
      repeat: 2
      every: 2.507s
      disk: keep
    - at: 27.091s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.242s
      repeat: 4
      every: 1.362s
      delay: 166ms
    - at: 27.216s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 113ms
      moves_per_second: 20
    - at: 27.381s
      action: partition
      target: {role: reflector, rack: 2}
      for: 1.268s
      plane: all
      one_way: true
    - at: 27.429s
      action: partition
      target: {role: switch, index: [0]}
      for: 2.257s
      repeat: 2
      every: 1.542s
      plane: all
    - at: 27.494s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 586ms
    - at: 27.521s
      action: partition
      target: {role: any, rack: 0}
      for: 224ms
      plane: all
    - at: 27.712s
      action: drain
      target: {role: switch, count: 2}
      for: 546ms
    - at: 28.085s
      action: impair
      target: {role: link, rack: 5}
      for: 3.185s
      delay: 289ms
    - at: 28.103s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 738ms
      repeat: 2
      every: 1.822s
      direction: to_rack
    - at: 28.265s
      action: pause
      target: {role: any, count: 2}
    - at: 28.324s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0]}
      for: 2.245s
      repeat: 3
      every: 2.06s
      direction: both
    - at: 28.418s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      direction: to_switch
    - at: 28.429s
      action: slow_disk
      target: {role: reflector}
      for: 3.475s
      delay: 626ms
    - at: 28.452s
      action: partition
      target: {role: switch, count: 1}
      from: {role: switch, index: [2]}
      plane: control
    - at: 28.5s
      action: kill
      target: {role: any, index: [0]}
      for: 5.877s
      disk: keep
    - at: 29.109s
      action: kill
      target: {role: reflector, index: [1, 0]}
      for: 3.375s
      disk: keep
    - at: 29.279s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 2.209s
    - at: 30.087s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 2.912s
    - at: 30.105s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 3.772s
    - at: 30.156s
      action: pause
      target: {role: reflector}
      for: 1.141s
    - at: 30.225s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 7.403s
      repeat: 4
      every: 8.465s
    - at: 30.229s
      action: impair
      target: {role: rack, site: 0, count: 1}
      for: 114ms
      jitter: 9ms
      reorder: 0.05
    - at: 30.267s
      action: partition
      target: {role: reflector}
      for: 2.288s
      repeat: 3
      every: 1.319s
      plane: data
    - at: 30.58s
      action: impair
      target: {role: any, index: [1, 0]}
      for: 102ms
      jitter: 38ms
      loss: 0.5
      reorder: 0.05
    - at: 30.587s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      disk: old
    - at: 30.63s
      action: partition
      target: {role: reflector, count: 2}
      for: 7.391s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 31.363s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 503ms
    - at: 31.564s
      action: slow_disk
      target: {role: reflector, rack: 2}
      for: 988ms
      delay: 1.614s
    - at: 31.824s
      action: full_disk
      target: {role: reflector, rack: 3}
      for: 7.151s
    - at: 32.068s
      action: partition
      target: {role: any, site: 0}
      for: 1.826s
      from: {role: any, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 32.532s
      action: full_disk
      target: {role: reflector}
      for: 1.446s
      repeat: 3
      every: 4.135s
    - at: 32.548s
      action: kill
      target: {role: reflector, rack: 0}
      for: 6.038s
      disk: old
    - at: 32.714s
      action: link_down
      target: {role: link, site: 0, count: 1}
    - at: 32.763s
      action: link_blackhole
      target: {role: switch, rack: 3, df: true}
      direction: to_switch
    - at: 33.526s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 7.929s
      direction: to_switch
    - at: 33.614s
      action: partition
      target: {role: any, rack: 0, count: 1}
      from: {role: reflector, site: 0, count: 2}
      plane: control
    - at: 35.418s
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 3.065s
      repeat: 3
      every: 6.429s
      delay: 30ms
