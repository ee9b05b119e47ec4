seed: 84005854
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 10
    links_per_rack: [2, 2]
    segments: 24
    vms: 100
    site_affinity: 0.5
    large_racks: {count: 1, vms: 25}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 1.846s
    segment_hold_down: 576ms
    recovery_timeout: 3s
load:
    duration: 37s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 131ms
      action: full_disk
      target: {role: reflector, index: [2, 1]}
      for: 1.571s
    - at: 156ms
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 1.659s
      from: {role: any, rack: 2, count: 1}
      plane: control
    - at: 186ms
      action: clock_skew
      target: {role: switch, index: [0, 2]}
      for: 5.302s
      offset: 1.984s
    - at: 249ms
      action: partition
      target: {role: reflector}
      for: 3.684s
      from: {role: reflector, rack: 0}
      plane: all
    - at: 814ms
      action: partition
      target: {role: any, rack: 9, count: 1}
      for: 298ms
      plane: all
    - at: 1.416s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 3.329s
      moves_per_second: 20
    - at: 1.432s
      action: kill
      target: {role: switch, count: 2}
      for: 23ms
      disk: empty
    - at: 1.552s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 157ms
      from: {role: reflector, rack: 1}
      plane: control
    - at: 1.63s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 3.045s
    - at: 2.341s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 4.029s
      direction: to_switch
    - at: 2.762s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 217ms
      disk: old
    - at: 2.83s
      action: pause
      target: {role: reflector, index: [1, 0]}
      for: 3.666s
    - at: 3.033s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.499s
      repeat: 3
      every: 11.946s
      moves_per_second: 1000
    - at: 3.273s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 47ms
      repeat: 2
      every: 25ms
      disk: old
    - at: 3.427s
      action: partition
      target: {role: switch, count: 2}
      for: 1.015s
      plane: all
      one_way: true
    - at: 3.498s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 877ms
    - at: 3.647s
      action: kill
      target: {role: reflector}
      for: 2.184s
      disk: corrupt
    - at: 3.667s
      action: kill
      target: {role: any, count: 2}
      for: 682ms
      disk: keep
    - at: 3.746s
      action: pause
      target: {role: reflector, index: [3, 1]}
      for: 606ms
    - at: 3.747s
      action: drain
      target: {role: switch, count: 1}
      for: 653ms
    - at: 3.748s
      action: link_down
      target: {role: rack, index: [4, 1]}
      for: 4.229s
      repeat: 4
      every: 2.699s
    - at: 3.798s
      action: link_down
      target: {role: link, count: 2}
      for: 2.165s
    - at: 3.97s
      action: partition
      target: {role: switch, rack: 1}
      for: 1.224s
      plane: all
    - at: 3.97s
      action: partition
      target: {role: any, site: 0}
      for: 1.119s
      repeat: 4
      every: 676ms
      from: {role: reflector, count: 1}
      plane: data
    - at: 4.057s
      action: clock_skew
      target: {role: any, site: 1, count: 2}
      for: 361ms
      repeat: 3
      every: 493ms
      offset: 28ms
    - at: 4.39s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 3.891s
      plane: all
    - at: 4.489s
      action: pause
      target: {role: switch, rack: 9, count: 1}
      for: 697ms
    - at: 4.833s
      action: partition
      target: {role: any, site: 1}
      for: 1.066s
      plane: control
      one_way: true
    - at: 5.718s
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 2.668s
      repeat: 4
      every: 7.353s
      disk: old
    - at: 5.731s
      action: pause
      target: {role: switch, rack: 5}
      for: 705ms
    - at: 5.783s
      action: pause
      target: {role: reflector}
      for: 5.943s
    - at: 5.92s
      action: clock_skew
      target: {role: reflector, rack: 4, count: 1}
      for: 18ms
      offset: 4h23m25.259s
    - at: 6.051s
      action: kill
      target: {role: reflector, index: [0]}
      for: 2.338s
      disk: keep
    - at: 6.246s
      action: impair
      target: {role: link, rack: 5, count: 1}
      for: 674ms
      loss: 0.2
      reorder: 0.05
    - at: 6.92s
      action: kill
      target: {role: any, index: [1]}
      for: 2.979s
      disk: old
    - at: 7.763s
      action: impair
      target: {role: reflector, rack: 5, count: 1}
      for: 948ms
      delay: 37ms
      reorder: 0.05
    - at: 8.396s
      action: partition
      target: {role: reflector, index: [2]}
      for: 1.502s
      plane: control
    - at: 8.496s
      action: impair
      target: {role: switch, count: 2}
      for: 3.396s
      repeat: 3
      every: 1.948s
      delay: 21ms
      jitter: 3ms
      loss: 1
    - at: 8.813s
      action: link_blackhole
      target: {role: rack, rack: 5, count: 1}
      for: 2.295s
      direction: to_rack
    - at: 8.879s
      action: kill
      target: {role: switch, rack: 9}
      for: 934ms
      disk: old
    - at: 8.95s
      action: kill
      target: {role: switch, rack: 9}
      for: 20ms
      disk: old
    - at: 9.066s
      action: kill
      target: {role: switch, rack: 9, count: 1}
      for: 2.721s
      disk: keep
    - at: 9.127s
      action: link_down
      target: {role: switch, index: [0]}
      for: 527ms
    - at: 9.711s
      action: partition
      target: {role: switch, rack: 9}
      for: 1.647s
      repeat: 2
      every: 882ms
      from: {role: any, rack: 0, count: 1}
      plane: data
      one_way: true
    - at: 9.852s
      action: slow_disk
      target: {role: reflector}
      for: 7.415s
      delay: 393ms
    - at: 10.232s
      action: link_blackhole
      target: {role: link, rack: 5, df: true}
      for: 211ms
      direction: to_rack
    - at: 10.643s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 664ms
      direction: both
    - at: 11.3s
      action: kill
      target: {role: reflector, index: [2, 0]}
      for: 1.148s
      disk: empty
    - at: 12.124s
      action: partition
      target: {role: reflector, count: 1}
      for: 134ms
      from: {role: reflector, index: [2, 0]}
      plane: control
    - at: 12.124s
      action: kill
      target: {role: reflector, index: [2]}
      for: 295ms
      repeat: 4
      every: 160ms
      disk: old
    - at: 12.202s
      action: clock_skew
      target: {role: switch, rack: 4}
      for: 1.249s
      offset: 48ms
    - at: 12.608s
      action: clock_skew
      target: {role: switch, site: 0}
      for: 6.679s
      offset: -128ms
    - at: 13.112s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 249ms
      moves_per_second: 1000
    - at: 13.354s
      action: partition
      target: {role: reflector, site: 0}
      for: 1.613s
      from: {role: switch, index: [3]}
      plane: control
    - at: 13.491s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 3.368s
      from: {role: reflector, count: 1}
      plane: all
      one_way: true
    - at: 13.491s
      action: partition
      target: {role: reflector, index: [1, 0]}
      for: 594ms
      from: {role: switch, rack: 7, count: 1}
      plane: control
      one_way: true
    - at: 13.603s
      action: link_down
      target: {role: rack, site: 1, count: 2}
      for: 30ms
    - at: 13.912s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 18ms
      repeat: 3
      every: 10ms
    - at: 14.009s
      action: impair
      target: {role: rack, rack: 1}
      for: 37ms
      delay: 555ms
      jitter: 55ms
      reorder: 0.05
    - at: 15.635s
      action: partition
      target: {role: reflector}
      for: 17ms
      plane: data
    - at: 15.821s
      action: impair
      target: {role: rack, rack: 1}
      for: 758ms
      delay: 11ms
      jitter: 5ms
      reorder: 0.5
    - at: 15.946s
      action: clock_skew
      target: {role: switch, count: 2}
      for: 87ms
      offset: 19.357s
    - at: 16.582s
      action: partition
      target: {role: any, site: 0}
      for: 2.349s
      plane: control
    - at: 16.696s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.29s
      repeat: 3
      every: 1.233s
      moves_per_second: 20
    - at: 17.652s
      action: clock_skew
      target: {role: switch, rack: 0, df: true}
      for: 6.041s
      offset: -1m1.838s
    - at: 17.845s
      action: partition
      target: {role: reflector, count: 1}
      for: 2.26s
      plane: all
    - at: 17.908s
      action: full_disk
      target: {role: reflector}
      for: 5.156s
    - at: 17.952s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 318ms
      repeat: 2
      every: 756ms
      plane: control
      one_way: true
    - at: 18.314s
      action: pause
      target: {role: reflector}
      for: 3.929s
      repeat: 3
      every: 11.083s
    - at: 18.451s
      action: pause
      target: {role: any, count: 1}
      for: 30ms
    - at: 18.963s
      action: link_down
      target: {role: rack, index: [3, 6]}
      for: 1.661s
    - at: 19.307s
      action: partition
      target: {role: reflector, index: [1]}
      for: 399ms
      plane: control
    - at: 19.354s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 2.583s
      offset: -5m15.066s
    - at: 19.693s
      action: partition
      target: {role: any, site: 0}
      for: 6.358s
      from: {role: any, rack: 5, count: 1}
      plane: all
    - at: 19.789s
      action: slow_disk
      target: {role: reflector}
      for: 184ms
      delay: 21ms
    - at: 19.976s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 1.698s
      repeat: 3
      every: 4.487s
      plane: all
    - at: 20.051s
      action: kill
      target: {role: reflector, count: 1}
      for: 35ms
      disk: keep
    - at: 20.124s
      action: partition
      target: {role: any, site: 0}
      for: 540ms
      from: {role: reflector}
      plane: all
      one_way: true
    - at: 20.19s
      action: evacuate
      target: {role: rack, rack: 9}
      for: 7.345s
      moves_per_second: 1000
    - at: 20.963s
      action: partition
      target: {role: switch, rack: 9, df: true}
      for: 867ms
      repeat: 4
      every: 1.921s
      plane: control
      one_way: true
    - at: 21.011s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 2.321s
      direction: to_switch
    - at: 21.252s
      action: link_down
      target: {role: link, rack: 0}
      for: 738ms
    - at: 21.834s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 2.37s
      disk: old
    - at: 21.836s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.831s
      direction: to_rack
    - at: 21.837s
      action: pause
      target: {role: reflector, count: 2}
      for: 2.072s
      repeat: 4
      every: 2.59s
    - at: 22.148s
      action: link_down
      target: {role: link, site: 0}
      for: 6.592s
      repeat: 4
      every: 3.953s
    - at: 22.585s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 1.122s
      moves_per_second: 20
    - at: 23.102s
      action: impair
      target: {role: reflector, site: 1}
      for: 1.775s
      delay: 316ms
      loss: 1
    - at: 23.822s
      action: kill
      target: {role: switch, count: 2}
      for: 2.315s
      repeat: 3
      every: 1.818s
      disk: old
    - at: 24.864s
      action: drain
      target: {role: switch, rack: 1, df: true}
      for: 2.694s
    - at: 24.873s
      action: pause
      target: {role: reflector}
      for: 3.135s
    - at: 25.153s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 6.3s
      repeat: 2
      every: 5.438s
      direction: to_switch
    - at: 25.34s
      action: kill
      target: {role: reflector, count: 2}
      for: 841ms
      disk: keep
    - at: 25.34s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1, 0]}
      for: 1.624s
      direction: to_rack
    - at: 26.008s
      action: impair
      target: {role: switch, rack: 5, df: true}
      for: 381ms
      loss: 1
    - at: 26.244s
      action: partition
      target: {role: reflector, rack: 9, count: 1}
      for: 3.938s
      from: {role: any, rack: 9, count: 1}
      plane: control
    - at: 26.477s
      action: link_down
      target: {role: link, count: 1}
      for: 19ms
    - at: 26.511s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 2.739s
      repeat: 3
      every: 2.211s
    - at: 27.653s
      action: pause
      target: {role: switch, rack: 5, df: true}
      for: 1.017s
    - at: 27.853s
      action: drain
      target: {role: switch, count: 1}
      for: 802ms
    - at: 27.898s
      action: pause
      target: {role: any, rack: 9}
      for: 1.863s
    - at: 28.338s
      action: impair
      target: {role: reflector, rack: 0}
      for: 492ms
      repeat: 2
      every: 961ms
      loss: 0.05
    - at: 28.553s
      action: partition
      target: {role: any, site: 1}
      for: 5.633s
      repeat: 3
      every: 5.069s
      from: {role: switch, count: 1}
      plane: all
      one_way: true
    - at: 28.654s
      action: full_disk
      target: {role: reflector, index: [0]}
      for: 188ms
    - at: 28.687s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 1.1s
      disk: old
    - at: 28.738s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 2.051s
    - at: 28.775s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 2.347s
      repeat: 4
      every: 1.356s
      disk: keep
    - at: 28.82s
      action: impair
      target: {role: rack, site: 1, count: 2}
      for: 524ms
      jitter: 17ms
    - at: 28.877s
      action: partition
      target: {role: any, site: 0}
      for: 5.005s
      plane: control
    - at: 29.075s
      action: slow_disk
      target: {role: reflector, rack: 5, count: 1}
      delay: 165ms
    - at: 29.367s
      action: link_down
      target: {role: rack, rack: 0}
      for: 11ms
      repeat: 4
      every: 18ms
    - at: 29.385s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 6.353s
      direction: to_switch
    - at: 29.39s
      action: partition
      target: {role: reflector, count: 2}
      for: 51ms
      plane: control
    - at: 29.477s
      action: partition
      target: {role: any, site: 1}
      plane: data
    - at: 29.478s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 5.244s
      moves_per_second: 200
    - at: 30.179s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 4.132s
      repeat: 2
      every: 7.417s
    - at: 30.502s
      action: link_blackhole
      target: {role: link, site: 1}
      for: 552ms
      direction: to_rack
    - at: 30.821s
      action: slow_disk
      target: {role: reflector, site: 1, count: 1}
      for: 1.199s
      repeat: 3
      every: 2.027s
      delay: 1.336s
    - at: 30.841s
      action: link_down
      target: {role: rack, count: 2}
      for: 2.998s
    - at: 30.862s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.139s
      from: {role: any, site: 0}
      plane: all
    - at: 30.985s
      action: kill
      target: {role: switch, site: 1}
      disk: keep
    - at: 31.133s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 6.164s
    - at: 31.182s
      action: clock_skew
      target: {role: switch, index: [2]}
      offset: -8m11.135s
    - at: 31.73s
      action: link_down
      target: {role: rack, site: 0}
      for: 618ms
    - at: 32.872s
      action: partition
      target: {role: reflector, rack: 9, count: 1}
      for: 5.822s
      from: {role: switch, count: 1}
      plane: all
      one_way: true
    - at: 32.935s
      action: kill
      target: {role: any, count: 2}
      for: 1.939s
      disk: empty
    - at: 33.807s
      action: partition
      target: {role: any, site: 0}
      for: 7.419s
      plane: control
    - at: 34.187s
      action: kill
      target: {role: reflector, site: 1, count: 1}
      disk: empty
    - at: 34.188s
      action: drain
      target: {role: switch, rack: 9, count: 1}
      for: 1.099s
    - at: 34.2s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 3.157s
    - at: 34.204s
      action: slow_disk
      target: {role: reflector}
      for: 856ms
      delay: 22ms
    - at: 34.328s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 1.679s
      plane: all
    - at: 34.341s
      action: clock_skew
      target: {role: reflector}
      for: 4.746s
      offset: 356ms
    - at: 34.39s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 648ms
      delay: 18ms
    - at: 34.885s
      action: drain
      target: {role: switch, rack: 1}
      for: 2.749s
    - at: 34.918s
      action: link_down
      target: {role: switch, rack: 1, count: 1}
      for: 1.465s
    - at: 35.58s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 2.87s
      repeat: 2
      every: 7.185s
      moves_per_second: 200
    - at: 36.089s
      action: slow_disk
      target: {role: reflector, rack: 9}
      for: 387ms
      repeat: 3
      every: 286ms
      delay: 774ms
    - at: 36.395s
      action: slow_disk
      target: {role: reflector}
      for: 4.544s
      delay: 351ms
    - at: 36.496s
      action: full_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 2.406s
    - at: 36.499s
      action: full_disk
      target: {role: reflector, index: [1, 2]}
      for: 1.888s
    - at: 36.513s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.316s
      repeat: 4
      every: 677ms
      disk: old
    - at: 36.763s
      action: kill
      target: {role: switch, rack: 9, count: 1}
      for: 348ms
      disk: old
