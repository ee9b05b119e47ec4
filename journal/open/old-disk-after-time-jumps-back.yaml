# All nodes restart while the racks' links are down, and the reflector's wall clock sets fabric time back by 5 h 42 min. An old disk's earlier location then has the higher number.
seed: 9001324
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 21
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 1.405s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 26
    move_zipf: 0.8
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 136ms
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 3.337s
      disk: old
    - at: 475ms
      action: partition
      target: {role: any, count: 1}
      for: 1.753s
      from: {role: switch, rack: 8, count: 1}
      plane: all
    - at: 486ms
      action: partition
      target: {role: any, site: 0}
      for: 1.802s
      repeat: 2
      every: 1.977s
      plane: data
    - at: 752ms
      action: evacuate
      target: {role: rack, rack: 8}
      for: 3.88s
      moves_per_second: 20
    - at: 1.111s
      action: drain
      target: {role: switch, index: [0, 3]}
      for: 3.161s
    - at: 1.251s
      action: partition
      target: {role: reflector}
      for: 554ms
      plane: all
    - at: 1.271s
      action: partition
      target: {role: any, site: 0}
      for: 3.579s
      from: {role: any, index: [0]}
      plane: all
      one_way: true
    - at: 1.995s
      action: kill
      target: {role: any, rack: 1}
      for: 1.436s
      disk: corrupt
    - at: 2.296s
      action: full_disk
      target: {role: reflector}
      for: 133ms
    - at: 2.671s
      action: impair
      target: {role: switch, rack: 8, count: 1}
      for: 728ms
      repeat: 3
      every: 1.184s
      loss: 0.01
    - at: 2.836s
      action: pause
      target: {role: any, rack: 8, count: 1}
      for: 1.912s
    - at: 3.969s
      action: pause
      target: {role: reflector, rack: 5}
      for: 2.193s
    - at: 4.277s
      action: partition
      target: {role: reflector}
      for: 1.376s
      repeat: 3
      every: 3.934s
      plane: data
    - at: 4.597s
      action: partition
      target: {role: any, index: [0]}
      for: 2.671s
      from: {role: switch, count: 2}
      plane: control
    - at: 4.733s
      action: partition
      target: {role: any, site: 0}
      for: 1.018s
      plane: all
      one_way: true
    - at: 5.715s
      action: kill
      target: {role: reflector, count: 1}
      for: 384ms
      disk: old
    - at: 6.146s
      action: clock_skew
      target: {role: rack, rack: 0, count: 1}
      for: 34ms
      offset: 7.995s
    - at: 6.31s
      action: partition
      target: {role: reflector, rack: 8, count: 1}
      for: 1.048s
      from: {role: reflector, index: [0]}
      plane: control
    - at: 6.478s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.803s
      repeat: 3
      every: 1.05s
      moves_per_second: 200
    - at: 7.406s
      action: link_down
      target: {role: link, count: 1}
      for: 7.455s
    - at: 9.202s
      action: pause
      target: {role: reflector, rack: 8}
      for: 674ms
    - at: 9.301s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 1.982s
      delay: 138ms
    - at: 9.561s
      action: drain
      target: {role: switch, rack: 8, count: 1}
      for: 903ms
    - at: 9.578s
      action: kill
      target: {role: switch, rack: 8, df: true}
      for: 280ms
      disk: corrupt
    - at: 9.59s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 3.538s
      repeat: 2
      every: 6.163s
    - at: 10.463s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 2.585s
      repeat: 2
      every: 3.465s
    - at: 10.463s
      action: impair
      target: {role: rack, count: 1}
      for: 1.298s
      loss: 1
    - at: 10.471s
      action: kill
      target: {role: any, rack: 8}
      for: 767ms
      disk: corrupt
    - at: 10.486s
      action: impair
      target: {role: switch, rack: 7, df: true}
      for: 712ms
      repeat: 4
      every: 1.5s
      jitter: 6ms
      loss: 0.01
      reorder: 0.05
    - at: 10.519s
      action: partition
      target: {role: any, site: 0}
      for: 162ms
      plane: control
      one_way: true
    - at: 10.61s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 5.49s
      moves_per_second: 20
    - at: 10.89s
      action: link_blackhole
      target: {role: link, rack: 8, count: 1}
      for: 1.473s
      repeat: 2
      every: 1.227s
      direction: to_switch
    - at: 10.957s
      action: clock_skew
      target: {role: switch, rack: 9}
      for: 631ms
      offset: -2.628s
    - at: 11.198s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 847ms
      disk: old
    - at: 11.205s
      action: link_blackhole
      target: {role: switch, site: 0}
      for: 831ms
      direction: to_switch
    - at: 11.209s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 1.065s
      disk: old
    - at: 11.225s
      action: partition
      target: {role: any, site: 0}
      for: 2.42s
      plane: control
    - at: 11.568s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 2.323s
    - at: 11.593s
      action: link_down
      target: {role: link, count: 1}
      for: 3.748s
    - at: 12.161s
      action: impair
      target: {role: any, rack: 8, count: 1}
      for: 1.326s
      delay: 30ms
      loss: 0.2
      reorder: 0.5
    - at: 12.506s
      action: clock_skew
      target: {role: rack, rack: 0, count: 1}
      for: 4.984s
      offset: -35ms
    - at: 12.614s
      action: impair
      target: {role: switch, count: 1}
      for: 3.666s
      delay: 9ms
      jitter: 17ms
      reorder: 0.05
    - at: 12.673s
      action: kill
      target: {role: any, rack: 1}
      for: 169ms
      repeat: 3
      every: 108ms
      disk: empty
    - at: 12.706s
      action: impair
      target: {role: link, rack: 0, index: [0, 1]}
      for: 4.755s
      repeat: 3
      every: 2.978s
      delay: 2ms
      loss: 0.05
    - at: 12.846s
      action: kill
      target: {role: switch, index: [1, 4]}
      for: 1.046s
      disk: corrupt
    - at: 12.896s
      action: clock_skew
      target: {role: reflector, rack: 0, count: 1}
      for: 3.723s
      offset: 321ms
    - at: 13.084s
      action: kill
      target: {role: switch, rack: 1}
      for: 37ms
      disk: keep
    - at: 13.086s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 1.077s
      jitter: 6ms
    - at: 13.098s
      action: partition
      target: {role: any, site: 0}
      for: 84ms
      from: {role: reflector}
      plane: control
    - at: 13.128s
      action: impair
      target: {role: any, rack: 8}
      for: 1.762s
      loss: 0.05
    - at: 13.135s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 23ms
      direction: both
    - at: 13.332s
      action: impair
      target: {role: link, rack: 8, count: 1}
      for: 705ms
      repeat: 2
      every: 1.18s
      delay: 115ms
      jitter: 2ms
      loss: 0.2
    - at: 13.893s
      action: link_down
      target: {role: link, rack: 6, index: [0]}
      for: 7.232s
      repeat: 3
      every: 4.083s
    - at: 13.982s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 680ms
      disk: empty
    - at: 13.994s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.331s
    - at: 14.024s
      action: link_down
      target: {role: link, rack: 8}
      for: 4.208s
    - at: 14.399s
      action: kill
      target: {role: reflector, index: [0]}
      for: 2.481s
      disk: old
    - at: 14.838s
      action: kill
      target: {role: any, rack: 9}
      for: 7.169s
      disk: old
    - at: 15.088s
      action: pause
      target: {role: any, rack: 0}
      for: 20ms
    - at: 15.198s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 632ms
    - at: 15.248s
      action: link_down
      target: {role: switch, index: [3, 2]}
      for: 2.095s
    - at: 15.411s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 3.983s
      repeat: 3
      every: 7.74s
      disk: old
    - at: 16.337s
      action: link_blackhole
      target: {role: link, rack: 8, index: [0]}
      for: 537ms
      direction: to_switch
    - at: 16.672s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 623ms
    - at: 16.8s
      action: link_down
      target: {role: link, site: 0}
      for: 5.449s
    - at: 17.03s
      action: pause
      target: {role: any, index: [0]}
      for: 4.811s
      repeat: 2
      every: 5.956s
    - at: 17.528s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.824s
      disk: empty
    - at: 17.742s
      action: impair
      target: {role: switch, count: 1}
      for: 281ms
      delay: 12ms
      loss: 0.2
      reorder: 0.05
    - at: 17.895s
      action: impair
      target: {role: any, rack: 2, count: 1}
      for: 3.711s
      delay: 2ms
      loss: 0.2
      reorder: 0.05
    - at: 18.021s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 6s
      delay: 12ms
      loss: 0.5
    - at: 18.601s
      action: link_down
      target: {role: link, rack: 1, index: [1]}
      for: 760ms
    - at: 18.669s
      action: kill
      target: {role: switch, rack: 1}
      for: 2.097s
      disk: old
    - at: 18.885s
      action: evacuate
      target: {role: rack, rack: 8}
      for: 185ms
      moves_per_second: 200
    - at: 19.004s
      action: partition
      target: {role: switch, rack: 1, count: 1}
      for: 2.19s
      repeat: 2
      every: 4.308s
      from: {role: reflector, index: [0]}
      plane: control
    - at: 19.019s
      action: partition
      target: {role: any, count: 1}
      for: 5.596s
      plane: data
    - at: 19.023s
      action: kill
      target: {role: reflector, site: 0}
      for: 1.913s
      repeat: 2
      every: 3.438s
      disk: old
    - at: 19.077s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 1.991s
      disk: old
    - at: 19.366s
      action: kill
      target: {role: switch, count: 1}
      for: 4.086s
      disk: old
    - at: 20.088s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 7.227s
    - at: 20.208s
      action: link_blackhole
      target: {role: link, rack: 8}
      for: 6.157s
      direction: to_switch
    - at: 20.331s
      action: link_blackhole
      target: {role: rack, rack: 5, count: 1}
      for: 2.897s
      repeat: 3
      every: 4.536s
      direction: to_rack
    - at: 20.361s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 14ms
    - at: 20.511s
      action: clock_skew
      target: {role: any, site: 0, count: 1}
      for: 1.412s
      offset: 50ms
    - at: 20.606s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 4.625s
      offset: -5h41m53.338s
    - at: 20.646s
      action: link_down
      target: {role: rack, count: 2}
      for: 5.027s
    - at: 20.736s
      action: kill
      target: {role: reflector, index: [0]}
      for: 694ms
      disk: empty
    - at: 21.197s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 13ms
      plane: control
    - at: 21.514s
      action: impair
      target: {role: link, rack: 8, count: 1}
      for: 1.012s
      jitter: 4ms
      loss: 0.2
    - at: 21.514s
      action: impair
      target: {role: any, rack: 8, count: 1}
      for: 4.699s
      jitter: 28ms
      reorder: 0.5
    - at: 22.421s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 207ms
      moves_per_second: 200
    - at: 24.547s
      action: pause
      target: {role: any, count: 1}
      for: 2.585s
    - at: 24.777s
      action: impair
      target: {role: rack, site: 0, count: 1}
      for: 4.203s
      jitter: 178ms
      loss: 1
    - at: 25.653s
      action: link_down
      target: {role: link, rack: 0, index: [0, 1]}
      for: 650ms
      repeat: 4
      every: 907ms
    - at: 25.887s
      action: drain
      target: {role: switch, rack: 8, count: 1}
      for: 134ms
    - at: 26.182s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 1.56s
      plane: control
    - at: 26.398s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 736ms
      disk: keep
    - at: 27.226s
      action: link_blackhole
      target: {role: switch, count: 1}
      for: 5.626s
      direction: to_rack
    - at: 29.979s
      action: partition
      target: {role: reflector, rack: 8, count: 1}
      for: 838ms
      repeat: 1
      every: 876ms
      plane: data
    - at: 30.054s
      action: clock_skew
      target: {role: switch, site: 0, count: 2}
      for: 200ms
      repeat: 2
      every: 533ms
      offset: 44.137s
