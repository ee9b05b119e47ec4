# Every reflector restarts from a lower bound of fabric time. A switch without a new sample claimed by its earlier clock, and misordered two moves.
seed: 110008239
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 14
    links_per_rack: [1, 2]
    segments: 15
    vms: 175
    unmanaged_vms: 1
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 13ms
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 28
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 1.019s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 3.301s
      disk: keep
    - at: 1.262s
      action: kill
      target: {role: any, rack: 11}
      for: 144ms
      disk: old
    - at: 1.861s
      action: partition
      target: {role: switch, count: 1}
      for: 979ms
      plane: all
      one_way: true
    - at: 2.196s
      action: drain
      target: {role: switch, count: 2}
      for: 6.073s
      repeat: 4
      every: 4.135s
    - at: 2.322s
      action: kill
      target: {role: any, rack: 11, count: 1}
      for: 998ms
      disk: empty
    - at: 3.456s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 3.243s
      moves_per_second: 20
    - at: 3.949s
      action: kill
      target: {role: reflector, count: 1}
      for: 625ms
      repeat: 4
      every: 535ms
      disk: old
    - at: 3.953s
      action: pause
      target: {role: reflector, rack: 0}
      for: 5.026s
    - at: 4.18s
      action: partition
      target: {role: any, site: 0}
      for: 1.677s
      plane: all
    - at: 4.489s
      action: impair
      target: {role: rack, rack: 1, count: 1}
      for: 68ms
      delay: 16ms
      loss: 0.05
      reorder: 0.5
    - at: 4.53s
      action: link_blackhole
      target: {role: link, rack: 5, index: [0]}
      for: 660ms
      direction: to_switch
    - at: 4.632s
      action: partition
      target: {role: reflector, rack: 1}
      for: 1.027s
      from: {role: switch, rack: 1, df: true}
      plane: all
    - at: 5.504s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 152ms
      moves_per_second: 1000
    - at: 5.659s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 7.578s
    - at: 5.671s
      action: link_down
      target: {role: rack, rack: 1}
      for: 3.771s
    - at: 5.754s
      action: partition
      target: {role: switch, site: 1, count: 1}
      for: 868ms
      plane: data
    - at: 5.82s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.639s
      disk: empty
    - at: 5.917s
      action: pause
      target: {role: any, rack: 0}
      for: 612ms
      repeat: 2
      every: 340ms
    - at: 5.934s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 622ms
      repeat: 4
      every: 1.801s
    - at: 6.091s
      action: kill
      target: {role: reflector}
      for: 728ms
      disk: keep
    - at: 6.324s
      action: full_disk
      target: {role: reflector, site: 1, count: 2}
      for: 358ms
    - at: 7.663s
      action: slow_disk
      target: {role: reflector, rack: 10, count: 1}
      for: 1.176s
      delay: 866ms
    - at: 8.338s
      action: kill
      target: {role: reflector, rack: 1}
      for: 15ms
      disk: corrupt
    - at: 8.34s
      action: partition
      target: {role: any, site: 1}
      for: 650ms
      repeat: 2
      every: 653ms
      plane: control
    - at: 8.413s
      action: partition
      target: {role: any, count: 2}
      for: 4.262s
      plane: control
    - at: 9.67s
      action: pause
      target: {role: reflector, rack: 5, count: 1}
      for: 385ms
    - at: 9.741s
      action: partition
      target: {role: reflector, site: 1}
      for: 7.982s
      from: {role: switch, site: 0}
      plane: data
    - at: 10.303s
      action: clock_skew
      target: {role: rack, site: 1}
      for: 3.623s
      offset: -13m16.767s
    - at: 10.609s
      action: partition
      target: {role: reflector}
      for: 5.262s
      repeat: 4
      every: 13.883s
      plane: all
    - at: 10.939s
      action: partition
      target: {role: switch, rack: 12, count: 1}
      for: 89ms
      plane: control
    - at: 10.955s
      action: partition
      target: {role: any, rack: 13, count: 1}
      for: 1.374s
      from: {role: switch, index: [4, 0]}
      plane: all
    - at: 10.969s
      action: impair
      target: {role: reflector, index: [2, 3]}
      for: 2.24s
      delay: 93ms
      jitter: 31ms
      loss: 0.2
      reorder: 0.5
    - at: 11.075s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 62ms
    - at: 11.15s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 2.347s
      repeat: 3
      every: 2.923s
      delay: 137ms
    - at: 11.151s
      action: pause
      target: {role: switch, rack: 4, df: true}
      for: 50ms
    - at: 11.251s
      action: kill
      target: {role: reflector, rack: 13, count: 1}
      for: 4.163s
      disk: old
    - at: 11.422s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 221ms
      moves_per_second: 1000
    - at: 11.868s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 1.146s
    - at: 11.874s
      action: kill
      target: {role: reflector}
      for: 354ms
      disk: keep
    - at: 12.123s
      action: partition
      target: {role: switch, rack: 13, df: true}
      for: 1.745s
      from: {role: reflector, rack: 13, count: 1}
      plane: control
      one_way: true
    - at: 12.265s
      action: pause
      target: {role: reflector, count: 1}
      for: 2.769s
    - at: 12.336s
      action: pause
      target: {role: reflector, index: [1]}
      for: 803ms
    - at: 15.002s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 630ms
      disk: old
    - at: 15.046s
      action: pause
      target: {role: switch, rack: 5, df: true}
      for: 4.554s
    - at: 15.092s
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 1.92s
    - at: 17.41s
      action: kill
      target: {role: reflector, site: 1}
      for: 7.42s
      disk: keep
    - at: 18.776s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 2.198s
      direction: both
    - at: 20.974s
      action: clock_skew
      target: {role: any, rack: 1, count: 1}
      for: 2.188s
      repeat: 4
      every: 2.602s
      offset: -6m32.007s
    - at: 22.264s
      action: link_down
      target: {role: switch, index: [2, 3]}
      for: 7.862s
    - at: 22.265s
      action: drain
      target: {role: switch, index: [0, 2]}
      for: 909ms
    - at: 23.311s
      action: clock_skew
      target: {role: switch, count: 1}
      for: 978ms
      offset: -48ms
    - at: 24.835s
      action: clock_skew
      target: {role: switch, index: [2]}
      for: 1.227s
      repeat: 3
      every: 1.623s
      offset: -53.726s
    - at: 24.836s
      action: pause
      target: {role: reflector, rack: 5, count: 1}
      for: 1.06s
      repeat: 4
      every: 775ms
    - at: 25.141s
      action: pause
      target: {role: any, site: 1, count: 2}
      for: 7.764s
    - at: 25.441s
      action: partition
      target: {role: reflector, site: 1, count: 1}
      for: 4.667s
      from: {role: switch, count: 1}
      plane: control
    - at: 25.794s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 6.611s
      plane: data
    - at: 25.801s
      action: impair
      target: {role: switch, rack: 1, count: 1}
      for: 957ms
      reorder: 0.05
    - at: 26.678s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 2.085s
      moves_per_second: 200
    - at: 27.072s
      action: pause
      target: {role: reflector}
      for: 769ms
      repeat: 2
      every: 1.931s
    - at: 27.079s
      action: link_blackhole
      target: {role: link, site: 1, count: 1}
      for: 3.361s
      direction: both
    - at: 27.971s
      action: partition
      target: {role: reflector, index: [2]}
      for: 2.39s
      repeat: 2
      every: 6.019s
      from: {role: switch, rack: 2}
      plane: all
      one_way: true
    - at: 28.4s
      action: link_blackhole
      target: {role: rack, site: 1}
      for: 745ms
      direction: to_rack
    - at: 30.131s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 779ms
      repeat: 3
      every: 783ms
      direction: both
    - at: 30.328s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 663ms
      disk: keep
    - at: 30.919s
      action: impair
      target: {role: reflector, rack: 1}
      for: 1.513s
      delay: 1ms
      reorder: 0.5
    - at: 30.926s
      action: impair
      target: {role: any, index: [2]}
      for: 4.997s
      delay: 369ms
      jitter: 6ms
      reorder: 0.5
    - at: 31.009s
      action: clock_skew
      target: {role: any, rack: 0, count: 1}
      for: 35ms
      offset: 5h48m55.863s
    - at: 31.805s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 135ms
      plane: data
    - at: 31.993s
      action: impair
      target: {role: switch, site: 0}
      for: 2.159s
      reorder: 0.05
    - at: 33.718s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 1.405s
      repeat: 4
      every: 2.209s
      from: {role: switch, rack: 1, df: true}
      plane: control
    - at: 33.718s
      action: link_blackhole
      target: {role: link, site: 1, count: 1}
      for: 2.294s
      direction: to_rack
    - at: 33.896s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 1.803s
    - at: 34.02s
      action: kill
      target: {role: switch, site: 1}
      disk: keep
    - at: 35.353s
      action: full_disk
      target: {role: reflector}
      for: 5.451s
    - at: 35.806s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 7.061s
      repeat: 2
      every: 7.64s
      disk: old
    - at: 35.809s
      action: link_down
      target: {role: link, rack: 0}
      for: 839ms
    - at: 36.346s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 3.658s
      repeat: 2
      every: 4.569s
      disk: corrupt
    - at: 36.411s
      action: partition
      target: {role: any, count: 1}
      for: 543ms
      from: {role: switch, count: 1}
      plane: control
      one_way: true
    - at: 37.237s
      action: partition
      target: {role: any, site: 1}
      for: 4.857s
      repeat: 3
      every: 2.487s
      plane: data
    - at: 37.902s
      action: pause
      target: {role: any, rack: 13, count: 1}
      for: 2.749s
    - at: 38.701s
      action: kill
      target: {role: any, count: 1}
      for: 1.597s
      disk: keep
