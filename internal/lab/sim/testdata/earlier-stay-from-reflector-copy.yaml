# An error of the checker: a reflector with a lost disk copies an earlier stay in the same rack from another reflector, and that is attributed to the route of a switch that is cut off.
seed: 9001419
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [1, 4]
    segments: 15
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 15}
    import: all
    address_timeout: 5m0s
    tombstone_retention: 3.412s
    segment_hold_down: 747ms
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 339ms
      action: slow_disk
      target: {role: reflector}
      for: 1.367s
      delay: 113ms
    - at: 449ms
      action: partition
      target: {role: any, index: [2, 0]}
      for: 1.007s
      from: {role: reflector, rack: 1}
      plane: all
    - at: 558ms
      action: kill
      target: {role: reflector, index: [0, 3]}
      for: 366ms
      repeat: 4
      every: 877ms
      disk: empty
    - at: 884ms
      action: pause
      target: {role: reflector}
      for: 1.301s
    - at: 909ms
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 777ms
      delay: 60ms
      loss: 0.05
      reorder: 0.5
    - at: 968ms
      action: clock_skew
      target: {role: any, rack: 0}
      for: 12ms
      offset: 17.33s
    - at: 1.673s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 1.052s
    - at: 2.175s
      action: link_blackhole
      target: {role: rack, index: [2]}
      for: 7.48s
      direction: both
    - at: 2.209s
      action: link_blackhole
      target: {role: switch, rack: 0, df: true}
      for: 586ms
      direction: to_switch
    - at: 2.552s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 2.188s
    - at: 3.175s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 7.736s
      repeat: 3
      every: 9.997s
      direction: both
    - at: 3.326s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 843ms
      repeat: 3
      every: 531ms
      disk: keep
    - at: 3.404s
      action: kill
      target: {role: switch, count: 2}
      for: 7.745s
      disk: empty
    - at: 3.555s
      action: kill
      target: {role: reflector, rack: 0}
      for: 1.615s
      disk: old
    - at: 3.653s
      action: partition
      target: {role: any, site: 1}
      for: 3.586s
      plane: control
    - at: 4.782s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 620ms
      repeat: 4
      every: 898ms
      moves_per_second: 20
    - at: 4.803s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 56ms
      disk: corrupt
    - at: 4.819s
      action: link_down
      target: {role: link, count: 1}
      for: 66ms
    - at: 5.445s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 19ms
      moves_per_second: 20
    - at: 5.726s
      action: kill
      target: {role: any, rack: 0}
      for: 2.021s
      repeat: 3
      every: 5.926s
      disk: keep
    - at: 6.28s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 511ms
      repeat: 4
      every: 755ms
    - at: 6.281s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 7.38s
    - at: 8.883s
      action: link_down
      target: {role: rack, rack: 0}
      for: 2.585s
    - at: 9.269s
      action: kill
      target: {role: any, rack: 0}
      for: 5.078s
      repeat: 3
      every: 7.064s
      disk: keep
    - at: 9.661s
      action: impair
      target: {role: link, site: 1, count: 1}
      for: 695ms
      delay: 33ms
      jitter: 25ms
    - at: 10.357s
      action: link_down
      target: {role: link, rack: 3, count: 1}
      for: 4.788s
    - at: 10.552s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 3.984s
      delay: 1.978s
    - at: 10.579s
      action: impair
      target: {role: reflector, index: [0, 3]}
      for: 181ms
      delay: 24ms
      jitter: 79ms
      reorder: 0.05
    - at: 10.597s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 4.277s
    - at: 10.952s
      action: partition
      target: {role: reflector, index: [0, 3]}
      for: 3.844s
      plane: all
    - at: 11.592s
      action: pause
      target: {role: any, count: 2}
      for: 203ms
    - at: 11.623s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 387ms
      repeat: 3
      every: 264ms
    - at: 11.771s
      action: partition
      target: {role: reflector, count: 2}
      for: 1.705s
      from: {role: switch, rack: 2, count: 1}
      plane: all
    - at: 11.975s
      action: partition
      target: {role: switch, count: 2}
      for: 855ms
      plane: data
    - at: 12.151s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 265ms
      direction: to_switch
    - at: 12.292s
      action: kill
      target: {role: switch, count: 2}
      for: 5.608s
      disk: old
    - at: 12.416s
      action: pause
      target: {role: reflector, rack: 3}
      for: 4.172s
      repeat: 3
      every: 9.268s
    - at: 12.554s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 989ms
      moves_per_second: 200
    - at: 13.559s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 10ms
      disk: corrupt
    - at: 13.716s
      action: slow_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 571ms
      delay: 17ms
    - at: 13.721s
      action: partition
      target: {role: any, site: 0}
      for: 2.438s
      from: {role: reflector, site: 0}
      plane: control
    - at: 13.785s
      action: link_blackhole
      target: {role: rack, rack: 2}
      for: 1.851s
      repeat: 4
      every: 2.984s
      direction: both
    - at: 13.799s
      action: pause
      target: {role: any, count: 1}
      for: 4.016s
    - at: 13.96s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 971ms
      moves_per_second: 200
    - at: 14.287s
      action: link_down
      target: {role: switch, rack: 3}
      for: 845ms
    - at: 14.37s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 760ms
      repeat: 4
      every: 2.107s
      moves_per_second: 20
    - at: 15.073s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 78ms
      moves_per_second: 200
    - at: 15.075s
      action: slow_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 5.824s
      delay: 19ms
    - at: 15.154s
      action: full_disk
      target: {role: reflector}
      for: 3.534s
    - at: 15.162s
      action: kill
      target: {role: reflector, index: [0]}
      for: 3.874s
      disk: old
    - at: 15.21s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 68ms
      disk: keep
    - at: 15.269s
      action: impair
      target: {role: reflector, count: 1}
      for: 791ms
      delay: 155ms
      jitter: 6ms
      reorder: 0.05
    - at: 15.599s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 198ms
      plane: all
      one_way: true
    - at: 15.968s
      action: kill
      target: {role: reflector, index: [2]}
      for: 710ms
      disk: keep
    - at: 16.645s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 3.314s
      delay: 232ms
      loss: 0.01
    - at: 16.651s
      action: partition
      target: {role: any, site: 1}
      for: 91ms
      from: {role: switch, site: 0, count: 1}
      plane: control
      one_way: true
    - at: 16.659s
      action: slow_disk
      target: {role: reflector, site: 1, count: 1}
      for: 1.27s
      repeat: 2
      every: 2.041s
      delay: 997ms
    - at: 16.743s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 4.65s
      delay: 49ms
    - at: 18.831s
      action: kill
      target: {role: any, rack: 1}
      for: 4.376s
      disk: corrupt
    - at: 19.032s
      action: pause
      target: {role: any, index: [1, 3]}
      for: 17ms
    - at: 19.68s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 5.966s
      repeat: 2
      every: 4.911s
      direction: both
    - at: 20.193s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 3.488s
      repeat: 2
      every: 1.87s
    - at: 20.396s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 651ms
      plane: all
    - at: 21.258s
      action: impair
      target: {role: switch, count: 2}
      for: 6.316s
      repeat: 1
      every: 16.191s
      delay: 2ms
      loss: 1
      reorder: 0.5
    - at: 21.561s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 1.35s
      from: {role: reflector, site: 1}
      plane: all
    - at: 23.014s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.171s
      moves_per_second: 200
    - at: 23.637s
      action: partition
      target: {role: switch, count: 2}
      for: 603ms
      repeat: 3
      every: 974ms
      from: {role: any, rack: 3}
      plane: data
    - at: 23.669s
      action: impair
      target: {role: switch, rack: 2, count: 1}
      for: 549ms
      jitter: 164ms
      loss: 0.01
    - at: 24.621s
      action: impair
      target: {role: switch, site: 1, count: 1}
      for: 29ms
      jitter: 1ms
      loss: 0.01
    - at: 25.147s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 5.728s
      plane: control
    - at: 25.147s
      action: link_blackhole
      target: {role: switch, count: 1}
      for: 727ms
      direction: to_switch
    - at: 25.594s
      action: partition
      target: {role: switch, index: [1, 3]}
      for: 7.6s
      from: {role: reflector, rack: 0}
      plane: control
    - at: 25.603s
      action: link_down
      target: {role: switch, site: 1, count: 2}
      for: 7.567s
    - at: 26.353s
      action: kill
      target: {role: any, rack: 1}
      for: 573ms
      disk: old
    - at: 30.965s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 1.48s
    - at: 31.682s
      action: pause
      target: {role: any, count: 1}
    - at: 32.509s
      action: partition
      target: {role: any, site: 1}
      for: 1.719s
      from: {role: any, site: 0, count: 1}
      plane: control
      one_way: true
    - at: 33.229s
      action: partition
      target: {role: switch, site: 1}
      for: 7.057s
      plane: control
      one_way: true
    - at: 33.759s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 3.197s
      offset: 1.249s
    - at: 34.283s
      action: kill
      target: {role: reflector, rack: 3, count: 1}
      for: 971ms
      repeat: 1
      every: 2.245s
      disk: corrupt
    - at: 34.336s
      action: partition
      target: {role: switch, index: [2]}
      for: 3.07s
      from: {role: reflector, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 34.361s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 544ms
      repeat: 1
      every: 1.269s
    - at: 34.822s
      action: impair
      target: {role: reflector, rack: 3, count: 1}
      for: 2.649s
      repeat: 1
      every: 2.702s
      loss: 0.01
    - at: 34.95s
      action: pause
      target: {role: switch, count: 1}
      for: 1.822s
