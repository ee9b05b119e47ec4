# A switch that was cut off gets a timeout and the next claim in order, after the VM's deletion. The checker takes that timeout for the deletion.
seed: 9500565
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [1, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 1.243s
    tombstone_retention: 10m0s
    segment_hold_down: 793ms
    recovery_timeout: 3s
load:
    duration: 38s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 586ms
      action: partition
      target: {role: any, index: [2]}
      for: 6.301s
      from: {role: switch, site: 0, count: 1}
      plane: all
    - at: 1.447s
      action: partition
      target: {role: any, count: 1}
      for: 1.695s
      plane: control
    - at: 3.247s
      action: partition
      target: {role: any, site: 0}
      for: 1.457s
      repeat: 4
      every: 1.796s
      from: {role: switch, rack: 11, count: 1}
      plane: data
      one_way: true
    - at: 3.275s
      action: pause
      target: {role: any, count: 2}
      for: 13ms
      repeat: 2
      every: 15ms
    - at: 3.461s
      action: kill
      target: {role: any, count: 1}
      for: 585ms
      repeat: 4
      every: 757ms
      disk: keep
    - at: 3.585s
      action: partition
      target: {role: any, site: 1}
      for: 3.489s
      from: {role: reflector, rack: 0}
      plane: all
    - at: 3.597s
      action: link_blackhole
      target: {role: switch, site: 1}
      for: 898ms
      repeat: 4
      every: 1.365s
      direction: to_rack
    - at: 3.616s
      action: link_down
      target: {role: switch, count: 2}
      for: 3.431s
    - at: 3.695s
      action: evacuate
      target: {role: rack, rack: 8}
      for: 1.404s
      moves_per_second: 1000
    - at: 3.789s
      action: pause
      target: {role: switch, rack: 8, df: true}
      for: 2.036s
    - at: 3.92s
      action: impair
      target: {role: switch, rack: 11, df: true}
      for: 70ms
      jitter: 2ms
      loss: 1
      reorder: 0.05
    - at: 4.73s
      action: link_down
      target: {role: link, rack: 1, index: [0]}
      for: 3.677s
    - at: 4.739s
      action: full_disk
      target: {role: reflector}
      for: 90ms
    - at: 4.795s
      action: clock_skew
      target: {role: rack, rack: 8, count: 1}
      for: 2.492s
      offset: -3.42s
    - at: 7.074s
      action: pause
      target: {role: switch, site: 0}
      for: 549ms
    - at: 7.099s
      action: slow_disk
      target: {role: reflector, index: [3, 2]}
      for: 214ms
      delay: 107ms
    - at: 7.188s
      action: partition
      target: {role: any, site: 0}
      for: 4.558s
      plane: all
      one_way: true
    - at: 7.24s
      action: partition
      target: {role: reflector, index: [0, 1]}
      for: 2.341s
      repeat: 2
      every: 5.488s
      from: {role: switch, rack: 8, count: 1}
      plane: data
    - at: 7.325s
      action: partition
      target: {role: switch, index: [0, 4]}
      for: 777ms
      plane: control
    - at: 7.347s
      action: clock_skew
      target: {role: any, rack: 0, count: 1}
      for: 1.646s
      offset: 70ms
    - at: 7.408s
      action: impair
      target: {role: link, rack: 8, df: true}
      for: 3.176s
      delay: 471ms
      reorder: 0.05
    - at: 7.68s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 618ms
      plane: all
      one_way: true
    - at: 7.7s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 28ms
      direction: to_rack
    - at: 7.753s
      action: slow_disk
      target: {role: reflector, rack: 7}
      for: 1.277s
      delay: 20ms
    - at: 8.299s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.881s
      moves_per_second: 200
    - at: 8.408s
      action: partition
      target: {role: switch, count: 1}
      for: 982ms
      plane: control
    - at: 9.143s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 1.692s
      repeat: 2
      every: 1.323s
    - at: 9.674s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 24ms
      disk: old
    - at: 9.676s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 6.325s
      from: {role: any, rack: 0}
      plane: all
    - at: 9.728s
      action: partition
      target: {role: any, site: 1}
      for: 484ms
      plane: control
    - at: 10.849s
      action: drain
      target: {role: switch, rack: 11}
      for: 808ms
    - at: 11.349s
      action: full_disk
      target: {role: reflector, index: [3, 1]}
      for: 1.581s
    - at: 11.614s
      action: kill
      target: {role: switch, rack: 9}
      for: 12ms
      disk: keep
    - at: 12.295s
      action: pause
      target: {role: switch, rack: 9, df: true}
      for: 1.893s
    - at: 12.296s
      action: kill
      target: {role: reflector, rack: 9, count: 1}
      for: 1.193s
      disk: corrupt
    - at: 12.37s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 1.783s
      disk: corrupt
    - at: 12.496s
      action: full_disk
      target: {role: reflector}
      for: 339ms
    - at: 12.682s
      action: kill
      target: {role: reflector, rack: 11}
      for: 558ms
      repeat: 4
      every: 480ms
      disk: old
    - at: 12.924s
      action: kill
      target: {role: switch, index: [2, 3]}
      for: 7.642s
      repeat: 2
      every: 13.726s
      disk: empty
    - at: 13.189s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 6.186s
    - at: 13.271s
      action: full_disk
      target: {role: reflector, site: 1, count: 2}
      for: 289ms
    - at: 13.549s
      action: clock_skew
      target: {role: switch, rack: 11, df: true}
      for: 5.205s
      repeat: 2
      every: 12.819s
      offset: 2m20.97s
    - at: 13.876s
      action: full_disk
      target: {role: reflector, index: [2]}
      for: 3.826s
    - at: 13.95s
      action: link_blackhole
      target: {role: link, rack: 11, index: [0]}
      for: 633ms
      direction: to_rack
    - at: 14.192s
      action: slow_disk
      target: {role: reflector, rack: 9}
      for: 314ms
      delay: 1.78s
    - at: 14.734s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 5.005s
      direction: to_switch
    - at: 15.135s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 114ms
      offset: 1m40.232s
    - at: 15.305s
      action: clock_skew
      target: {role: switch, site: 1, count: 1}
      for: 30ms
      offset: 6h43m42.709s
    - at: 15.718s
      action: impair
      target: {role: switch, site: 1, count: 2}
      for: 943ms
      repeat: 3
      every: 2.295s
      delay: 1ms
      jitter: 201ms
      reorder: 0.05
    - at: 15.731s
      action: kill
      target: {role: reflector}
      for: 253ms
      disk: keep
    - at: 16.196s
      action: impair
      target: {role: link, rack: 0}
      for: 6.213s
      repeat: 4
      every: 10.63s
      delay: 68ms
      reorder: 0.05
    - at: 16.323s
      action: drain
      target: {role: switch, rack: 9, count: 1}
      for: 674ms
      repeat: 2
      every: 487ms
    - at: 16.725s
      action: kill
      target: {role: switch, count: 2}
      for: 59ms
      repeat: 4
      every: 62ms
      disk: corrupt
    - at: 16.728s
      action: kill
      target: {role: any, count: 1}
      for: 529ms
      repeat: 2
      every: 616ms
      disk: keep
    - at: 16.729s
      action: pause
      target: {role: reflector, site: 1}
      for: 45ms
    - at: 16.733s
      action: partition
      target: {role: reflector, rack: 11, count: 1}
      for: 2.773s
      repeat: 3
      every: 2.458s
      from: {role: reflector, site: 1, count: 2}
      plane: all
      one_way: true
    - at: 17.105s
      action: partition
      target: {role: switch, index: [4, 2]}
      for: 3.657s
      from: {role: switch, index: [5]}
      plane: control
    - at: 17.367s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 4.987s
      direction: both
    - at: 17.375s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 669ms
      moves_per_second: 1000
    - at: 17.832s
      action: kill
      target: {role: switch, index: [4, 3]}
      for: 64ms
      disk: old
    - at: 19.067s
      action: impair
      target: {role: switch, count: 2}
      for: 1.118s
      repeat: 2
      every: 606ms
      jitter: 74ms
      reorder: 0.5
    - at: 19.243s
      action: pause
      target: {role: any, rack: 0}
      for: 1.101s
    - at: 19.319s
      action: partition
      target: {role: reflector, count: 2}
      for: 7.899s
      plane: control
      one_way: true
    - at: 19.561s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 961ms
      disk: old
    - at: 19.904s
      action: pause
      target: {role: reflector, count: 1}
      for: 179ms
    - at: 20.096s
      action: link_down
      target: {role: rack, index: [2, 11]}
      for: 1.503s
    - at: 20.186s
      action: impair
      target: {role: link, rack: 11, df: true}
      for: 5.248s
      delay: 8ms
      reorder: 0.5
    - at: 20.188s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 1.236s
      repeat: 2
      every: 1.911s
      offset: -8h54m51.797s
    - at: 20.877s
      action: evacuate
      target: {role: rack, rack: 11}
      for: 1.031s
      moves_per_second: 200
    - at: 22.071s
      action: partition
      target: {role: any, site: 1}
      for: 1.129s
      plane: control
    - at: 22.549s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 4.706s
      disk: empty
    - at: 22.755s
      action: kill
      target: {role: switch, count: 1}
      for: 6.739s
      repeat: 4
      every: 17.946s
      disk: keep
    - at: 23.209s
      action: link_blackhole
      target: {role: link, rack: 3, df: true}
      for: 7.42s
      direction: both
    - at: 23.776s
      action: kill
      target: {role: reflector, count: 2}
      for: 1.32s
      disk: old
    - at: 24.043s
      action: kill
      target: {role: switch, count: 2}
      for: 1.129s
      repeat: 3
      every: 621ms
      disk: keep
    - at: 25.4s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 5.125s
      repeat: 4
      every: 8.363s
      disk: empty
    - at: 25.43s
      action: partition
      target: {role: switch, rack: 11, count: 1}
      for: 6.206s
      plane: data
    - at: 25.993s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 521ms
      disk: old
    - at: 26.552s
      action: drain
      target: {role: switch, count: 2}
      for: 12ms
    - at: 26.789s
      action: impair
      target: {role: link, site: 0}
      for: 2.244s
      jitter: 10ms
      loss: 0.2
      reorder: 0.5
    - at: 28.41s
      action: impair
      target: {role: switch, rack: 8, count: 1}
      for: 5.726s
      jitter: 15ms
    - at: 28.753s
      action: partition
      target: {role: reflector}
      for: 23ms
      plane: control
    - at: 28.879s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 3.705s
    - at: 29.108s
      action: kill
      target: {role: any, rack: 9, count: 1}
      for: 1.467s
      disk: corrupt
    - at: 29.12s
      action: pause
      target: {role: any, rack: 11}
      for: 32ms
    - at: 29.438s
      action: clock_skew
      target: {role: switch, rack: 4}
      for: 2.925s
      offset: 3m21.189s
    - at: 30.323s
      action: full_disk
      target: {role: reflector, site: 1, count: 2}
    - at: 30.532s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 915ms
      jitter: 6ms
      reorder: 0.5
    - at: 30.989s
      action: link_down
      target: {role: rack, rack: 8}
      for: 1.17s
    - at: 31.499s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 1.287s
      direction: both
    - at: 32.012s
      action: link_blackhole
      target: {role: rack, rack: 3, count: 1}
      for: 5.628s
      direction: both
    - at: 32.224s
      action: impair
      target: {role: switch, index: [3]}
      for: 1.308s
      delay: 3ms
    - at: 32.487s
      action: kill
      target: {role: reflector, count: 1}
      for: 980ms
      disk: keep
    - at: 32.571s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 5.789s
      from: {role: switch, rack: 9, count: 1}
      plane: data
    - at: 32.586s
      action: kill
      target: {role: reflector, count: 1}
      for: 3.758s
      disk: old
    - at: 32.901s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 47ms
      delay: 998ms
    - at: 34.094s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 19ms
    - at: 34.247s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 854ms
      disk: old
    - at: 35.349s
      action: kill
      target: {role: reflector, rack: 7, count: 1}
      for: 3.437s
      repeat: 4
      every: 3.967s
      disk: keep
    - at: 35.723s
      action: impair
      target: {role: switch, rack: 11, count: 1}
      for: 25ms
      repeat: 2
      every: 13ms
      loss: 0.01
    - at: 37.119s
      action: pause
      target: {role: any, site: 0}
      for: 116ms
      repeat: 4
      every: 83ms
    - at: 37.641s
      action: partition
      target: {role: switch, index: [2]}
      for: 6.349s
      plane: control
      one_way: true
    - at: 37.966s
      action: kill
      target: {role: any, index: [1, 2]}
      for: 4.535s
      disk: old
