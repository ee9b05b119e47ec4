# With an address_timeout of 1.53 s, an unmanaged VM's address times out 1.35 s after the VM has left its rack.
seed: 400001363
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 15
    links_per_rack: [2, 4]
    segments: 4
    vms: 168
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.53s
    tombstone_retention: 10m0s
    segment_hold_down: 70ms
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 356ms
      action: kill
      target: {role: any, rack: 12, count: 1}
      for: 513ms
      disk: empty
    - at: 468ms
      action: pause
      target: {role: any, rack: 12, count: 1}
      for: 974ms
    - at: 515ms
      action: pause
      target: {role: switch, rack: 0}
      for: 71ms
    - at: 593ms
      action: evacuate
      target: {role: rack, rack: 9}
      for: 1.613s
      moves_per_second: 1000
    - at: 856ms
      action: drain
      target: {role: switch, rack: 9, count: 1}
      for: 6.86s
    - at: 1.226s
      action: clock_skew
      target: {role: switch, rack: 11, df: true}
      for: 1.75s
      offset: -15.625s
    - at: 1.525s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 4.797s
      direction: to_switch
    - at: 2s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 4.553s
      repeat: 3
      every: 7.654s
      delay: 24ms
    - at: 2.146s
      action: kill
      target: {role: reflector, site: 0}
      for: 28ms
      repeat: 4
      every: 68ms
      disk: empty
    - at: 2.996s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 2.453s
    - at: 3.025s
      action: impair
      target: {role: switch, count: 2}
      for: 46ms
      jitter: 1ms
      loss: 1
    - at: 3.367s
      action: link_down
      target: {role: link, rack: 5, index: [1, 0]}
      for: 521ms
    - at: 4.143s
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 36ms
      disk: old
    - at: 4.499s
      action: link_blackhole
      target: {role: switch, rack: 9, count: 1}
      for: 419ms
      direction: to_switch
    - at: 5.385s
      action: partition
      target: {role: any, site: 0}
      for: 3.683s
      from: {role: reflector}
      plane: control
    - at: 5.668s
      action: pause
      target: {role: reflector}
      for: 114ms
    - at: 7.273s
      action: pause
      target: {role: any, site: 0}
      for: 1.631s
    - at: 7.619s
      action: link_down
      target: {role: rack, site: 2}
      for: 103ms
    - at: 8.321s
      action: evacuate
      target: {role: rack, rack: 9}
      for: 5.881s
      moves_per_second: 20
    - at: 9.266s
      action: partition
      target: {role: any, site: 1}
      for: 2.249s
      plane: control
    - at: 9.267s
      action: kill
      target: {role: reflector, count: 2}
      for: 2.633s
      repeat: 3
      every: 5.866s
      disk: empty
    - at: 9.306s
      action: impair
      target: {role: rack, rack: 5, count: 1}
      for: 226ms
      delay: 541ms
      jitter: 1ms
      reorder: 0.05
    - at: 9.561s
      action: partition
      target: {role: switch, count: 2}
      for: 617ms
      repeat: 3
      every: 432ms
      plane: control
    - at: 9.964s
      action: impair
      target: {role: rack, rack: 5, count: 1}
      for: 1.021s
      jitter: 4ms
      loss: 0.2
    - at: 10.708s
      action: pause
      target: {role: reflector, rack: 0}
      for: 2.85s
    - at: 10.728s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 1.764s
      repeat: 3
      every: 3.736s
      disk: old
    - at: 10.883s
      action: kill
      target: {role: reflector, rack: 9, count: 1}
      for: 5.269s
      disk: corrupt
    - at: 11.171s
      action: pause
      target: {role: switch, rack: 12, count: 1}
      for: 823ms
    - at: 11.274s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 984ms
      jitter: 122ms
    - at: 11.403s
      action: partition
      target: {role: any, count: 1}
      for: 7.992s
      from: {role: reflector, rack: 5, count: 1}
      plane: all
      one_way: true
    - at: 12.599s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 606ms
    - at: 12.759s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 21ms
      moves_per_second: 1000
    - at: 12.781s
      action: pause
      target: {role: switch, count: 3}
      for: 5.194s
    - at: 13.049s
      action: kill
      target: {role: switch, rack: 12, count: 1}
      for: 7.625s
      repeat: 3
      every: 5.654s
      disk: corrupt
    - at: 13.596s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.7s
      moves_per_second: 200
    - at: 13.648s
      action: impair
      target: {role: rack, rack: 9, count: 1}
      for: 604ms
      delay: 86ms
      reorder: 0.05
    - at: 13.837s
      action: slow_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 78ms
      delay: 78ms
    - at: 14.819s
      action: partition
      target: {role: switch, site: 2, count: 2}
      for: 17ms
      repeat: 3
      every: 15ms
      from: {role: switch, count: 1}
      plane: all
      one_way: true
    - at: 15.383s
      action: kill
      target: {role: reflector, index: [2, 0]}
      for: 81ms
      disk: empty
    - at: 15.488s
      action: kill
      target: {role: any, count: 2}
      for: 2.423s
      disk: old
    - at: 15.59s
      action: impair
      target: {role: switch, rack: 0}
      for: 4.25s
      delay: 68ms
      loss: 0.2
      reorder: 0.05
    - at: 15.69s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 5.701s
      disk: keep
    - at: 15.732s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.493s
      from: {role: reflector, rack: 5, count: 1}
      plane: all
      one_way: true
    - at: 16.749s
      action: pause
      target: {role: reflector, index: [2]}
      for: 726ms
      repeat: 2
      every: 588ms
    - at: 17.206s
      action: pause
      target: {role: reflector, index: [5, 1]}
      for: 778ms
      repeat: 2
      every: 1.637s
    - at: 17.237s
      action: link_down
      target: {role: rack, rack: 4, count: 1}
      for: 2.221s
      repeat: 3
      every: 1.53s
    - at: 17.281s
      action: link_down
      target: {role: rack, rack: 5, count: 1}
      for: 28ms
    - at: 17.414s
      action: partition
      target: {role: reflector}
      for: 1.056s
      plane: data
    - at: 17.434s
      action: partition
      target: {role: switch, rack: 5, df: true}
      for: 3.338s
      plane: control
    - at: 17.538s
      action: slow_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 4.486s
      repeat: 3
      every: 5.849s
      delay: 1.074s
    - at: 17.585s
      action: link_down
      target: {role: rack, rack: 5, count: 1}
      for: 922ms
      repeat: 2
      every: 2.011s
    - at: 17.629s
      action: pause
      target: {role: reflector, rack: 5}
      for: 22ms
    - at: 17.689s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 1.077s
    - at: 17.721s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      for: 17ms
      plane: all
    - at: 17.815s
      action: kill
      target: {role: switch, rack: 12, count: 1}
      for: 827ms
      disk: keep
    - at: 18.474s
      action: pause
      target: {role: reflector, index: [0, 3]}
      for: 7.426s
      repeat: 2
      every: 18.948s
    - at: 18.51s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 2.84s
      disk: keep
    - at: 18.563s
      action: impair
      target: {role: rack, rack: 9, count: 1}
      for: 1.274s
      repeat: 2
      every: 2.706s
      delay: 19ms
      jitter: 5ms
    - at: 18.694s
      action: kill
      target: {role: any, count: 2}
      for: 12ms
      disk: empty
    - at: 19.027s
      action: partition
      target: {role: switch, rack: 5}
      for: 1.084s
      from: {role: switch, count: 1}
      plane: control
    - at: 19.177s
      action: impair
      target: {role: rack, count: 1}
      for: 1.998s
      delay: 167ms
      jitter: 3ms
      reorder: 0.05
    - at: 19.233s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.791s
      disk: old
    - at: 19.579s
      action: partition
      target: {role: any, index: [5]}
      for: 19ms
      from: {role: switch, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 19.854s
      action: partition
      target: {role: switch, count: 1}
      for: 704ms
      repeat: 3
      every: 851ms
      plane: all
      one_way: true
    - at: 19.871s
      action: kill
      target: {role: reflector, rack: 9}
      for: 99ms
      disk: keep
    - at: 20.054s
      action: impair
      target: {role: rack, rack: 12, count: 1}
      for: 1.707s
      repeat: 4
      every: 3.255s
      delay: 2ms
    - at: 20.117s
      action: link_down
      target: {role: link, rack: 12, index: [0, 1]}
      for: 7.176s
    - at: 20.716s
      action: impair
      target: {role: any, rack: 12, count: 1}
      for: 537ms
      jitter: 4ms
      loss: 0.5
      reorder: 0.05
    - at: 21.369s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 579ms
      repeat: 2
      every: 378ms
      direction: to_switch
    - at: 21.535s
      action: partition
      target: {role: switch, index: [3, 7]}
      for: 596ms
      from: {role: reflector, rack: 12, count: 1}
      plane: data
      one_way: true
    - at: 21.762s
      action: kill
      target: {role: switch, index: [7, 0]}
      for: 6.429s
      repeat: 3
      every: 7.846s
      disk: keep
    - at: 21.772s
      action: link_down
      target: {role: rack, count: 1}
      for: 2.749s
    - at: 21.773s
      action: partition
      target: {role: reflector}
      for: 33ms
      plane: all
    - at: 21.84s
      action: partition
      target: {role: switch, index: [1, 5]}
      for: 4.212s
      plane: all
    - at: 22.031s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.535s
      repeat: 3
      every: 3.419s
      direction: to_switch
    - at: 22.042s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.989s
      moves_per_second: 20
    - at: 22.374s
      action: link_blackhole
      target: {role: switch, index: [3]}
      for: 1.695s
      direction: to_switch
    - at: 22.576s
      action: link_down
      target: {role: link, rack: 7, count: 1}
      for: 1.908s
    - at: 22.587s
      action: link_down
      target: {role: switch, count: 3}
      for: 4.273s
    - at: 22.597s
      action: partition
      target: {role: any, rack: 3, count: 1}
      for: 2.349s
      plane: data
    - at: 22.665s
      action: partition
      target: {role: reflector, site: 2, count: 1}
      for: 7.054s
      plane: all
    - at: 23.057s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 1.967s
      delay: 31ms
    - at: 23.206s
      action: link_blackhole
      target: {role: link, rack: 5, index: [1, 0]}
      for: 4.018s
      direction: to_rack
    - at: 23.212s
      action: clock_skew
      target: {role: reflector, index: [4]}
      for: 54ms
      offset: 1m6.788s
    - at: 23.952s
      action: full_disk
      target: {role: reflector, rack: 5}
      for: 3.112s
    - at: 23.955s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 204ms
      delay: 16ms
    - at: 23.984s
      action: partition
      target: {role: switch, site: 2}
      for: 5.274s
      plane: all
    - at: 24.032s
      action: link_blackhole
      target: {role: switch, rack: 5, df: true}
      for: 1.706s
      repeat: 4
      every: 1.922s
      direction: to_rack
    - at: 24.363s
      action: link_blackhole
      target: {role: switch, rack: 0}
      for: 6.313s
      direction: both
    - at: 24.522s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 13ms
      from: {role: switch, rack: 0, df: true}
      plane: all
    - at: 24.568s
      action: partition
      target: {role: switch, rack: 7, count: 1}
      for: 4.352s
      repeat: 4
      every: 12.882s
      from: {role: switch, index: [6, 7]}
      plane: control
    - at: 24.589s
      action: partition
      target: {role: switch, index: [7, 1]}
      for: 4.062s
      repeat: 4
      every: 9.175s
      from: {role: switch, count: 1}
      plane: control
    - at: 27.088s
      action: impair
      target: {role: switch, index: [5, 2]}
      for: 2.988s
      repeat: 4
      every: 4.648s
      jitter: 2ms
      loss: 0.05
      reorder: 0.05
    - at: 27.093s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 4.985s
      direction: to_switch
    - at: 28.659s
      action: kill
      target: {role: any, rack: 12, count: 1}
      for: 4.602s
      disk: keep
    - at: 29.065s
      action: pause
      target: {role: reflector, rack: 14}
      for: 622ms
    - at: 29.527s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 168ms
      moves_per_second: 1000
    - at: 31.426s
      action: partition
      target: {role: switch, rack: 14, count: 1}
      for: 3.378s
      plane: all
    - at: 31.504s
      action: drain
      target: {role: switch, site: 0, count: 1}
    - at: 31.509s
      action: pause
      target: {role: reflector, index: [3]}
      for: 3.003s
    - at: 32.429s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 2.733s
    - at: 33.034s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 3.508s
      disk: old
    - at: 33.713s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 2.012s
      from: {role: reflector, count: 3}
      plane: all
    - at: 35.087s
      action: impair
      target: {role: link, rack: 5, df: true}
      delay: 28ms
    - at: 35.293s
      action: link_down
      target: {role: link, rack: 7}
      for: 3.725s
    - at: 35.618s
      action: partition
      target: {role: any, site: 2}
      for: 4.617s
      from: {role: switch, index: [5]}
      plane: data
    - at: 36.601s
      action: clock_skew
      target: {role: switch, count: 1}
      for: 6.968s
      repeat: 2
      every: 3.623s
      offset: -466ms
    - at: 37.034s
      action: link_down
      target: {role: link, count: 1}
      for: 1.181s
      repeat: 3
      every: 2.673s
    - at: 37.044s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 673ms
      repeat: 4
      every: 784ms
      delay: 889ms
    - at: 37.313s
      action: slow_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 591ms
      delay: 523ms
    - at: 37.343s
      action: pause
      target: {role: reflector, rack: 12, count: 1}
      for: 3.11s
      repeat: 2
      every: 3.477s
    - at: 37.735s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.348s
      moves_per_second: 20
    - at: 38.13s
      action: full_disk
      target: {role: reflector, count: 3}
    - at: 38.301s
      action: impair
      target: {role: switch, index: [4]}
      for: 49ms
      loss: 0.05
      reorder: 0.05
    - at: 38.353s
      action: kill
      target: {role: any, rack: 1, count: 1}
      for: 2.112s
      repeat: 2
      every: 2.732s
      disk: old
    - at: 38.708s
      action: slow_disk
      target: {role: reflector}
      for: 868ms
      delay: 1.671s
