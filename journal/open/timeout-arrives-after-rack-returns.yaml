# lost_addresses at 37.0733 s: 02:00:00:00:00:c4 in VNI 27 (managed: true): reflector-1 removed the address
seed: 72005100
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 8
    racks: 16
    links_per_rack: [1, 2]
    segments: 31
    vms: 224
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 1.014s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 32s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 1.043s
      action: partition
      target: {role: any, site: 0}
      for: 823ms
      plane: data
    - at: 1.663s
      action: kill
      target: {role: switch, rack: 9}
      for: 3.615s
      disk: old
    - at: 2.173s
      action: impair
      target: {role: link, rack: 1, index: [0]}
      for: 1.982s
      delay: 3ms
      jitter: 8ms
    - at: 2.676s
      action: partition
      target: {role: any, site: 0}
      for: 68ms
      plane: all
    - at: 2.772s
      action: kill
      target: {role: switch, rack: 6, df: true}
      for: 59ms
      disk: keep
    - at: 4.057s
      action: link_down
      target: {role: link, rack: 8}
      for: 5.278s
      repeat: 3
      every: 3.754s
    - at: 4.111s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 733ms
    - at: 4.699s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 529ms
      direction: both
    - at: 4.842s
      action: pause
      target: {role: switch, rack: 9, df: true}
      for: 6.977s
    - at: 5.138s
      action: impair
      target: {role: rack, rack: 9}
      for: 2.079s
      delay: 2ms
      loss: 1
    - at: 5.314s
      action: kill
      target: {role: reflector, rack: 9, count: 1}
      for: 5.995s
      disk: keep
    - at: 5.593s
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 5.428s
      repeat: 4
      every: 3.486s
      delay: 692ms
    - at: 5.595s
      action: pause
      target: {role: reflector, count: 1}
      for: 3.971s
    - at: 5.672s
      action: clock_skew
      target: {role: switch, rack: 11, count: 1}
      for: 875ms
      offset: 729ms
    - at: 5.815s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.326s
      moves_per_second: 20
    - at: 6.434s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 815ms
      repeat: 2
      every: 457ms
      disk: keep
    - at: 6.54s
      action: clock_skew
      target: {role: reflector, rack: 9}
      for: 2.018s
      offset: -28.978s
    - at: 6.819s
      action: pause
      target: {role: switch, index: [7, 5]}
      for: 4.13s
    - at: 6.938s
      action: partition
      target: {role: switch, site: 0}
      for: 2.139s
      from: {role: reflector}
      plane: all
    - at: 7.728s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 533ms
    - at: 7.893s
      action: kill
      target: {role: any, rack: 0}
      for: 32ms
      disk: keep
    - at: 8.262s
      action: partition
      target: {role: any, site: 0}
      for: 101ms
      plane: all
      one_way: true
    - at: 9.239s
      action: partition
      target: {role: reflector}
      for: 3.645s
      from: {role: switch, rack: 10}
      plane: all
    - at: 10.087s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 49ms
      moves_per_second: 1000
    - at: 10.437s
      action: link_down
      target: {role: link, rack: 2, index: [0]}
      for: 1.815s
    - at: 10.453s
      action: kill
      target: {role: switch, index: [7, 3]}
      for: 3.443s
      disk: old
    - at: 10.937s
      action: kill
      target: {role: switch, rack: 11, count: 1}
      for: 1.012s
      disk: old
    - at: 11.032s
      action: link_blackhole
      target: {role: link, rack: 11, df: true}
      for: 4.6s
      direction: both
    - at: 11.317s
      action: slow_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 5.113s
      delay: 215ms
    - at: 12.036s
      action: partition
      target: {role: reflector, index: [0]}
      for: 3.887s
      plane: control
    - at: 13.227s
      action: impair
      target: {role: rack, count: 2}
      for: 679ms
      delay: 20ms
      jitter: 20ms
      loss: 0.01
    - at: 13.229s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 4.134s
      direction: to_rack
    - at: 14.018s
      action: partition
      target: {role: switch, rack: 11, df: true}
      for: 29ms
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 14.174s
      action: partition
      target: {role: switch, rack: 11}
      for: 1.017s
      plane: control
    - at: 14.926s
      action: partition
      target: {role: switch, index: [1]}
      for: 5.164s
      plane: control
    - at: 15.052s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 993ms
      direction: to_rack
    - at: 15.683s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 230ms
      direction: to_switch
    - at: 16.143s
      action: partition
      target: {role: any, site: 0}
      for: 567ms
      repeat: 2
      every: 729ms
      from: {role: any, index: [2]}
      plane: control
    - at: 16.2s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 6.698s
      repeat: 4
      every: 5.103s
    - at: 16.204s
      action: link_blackhole
      target: {role: link, rack: 9, df: true}
      for: 712ms
      direction: to_rack
    - at: 16.219s
      action: kill
      target: {role: reflector, count: 3}
      for: 1.371s
      repeat: 4
      every: 1.157s
      disk: keep
    - at: 16.228s
      action: impair
      target: {role: any, count: 1}
      for: 1.031s
      delay: 2ms
      loss: 0.05
      reorder: 0.5
    - at: 16.973s
      action: partition
      target: {role: any, site: 0}
      for: 1.63s
      from: {role: reflector, rack: 2}
      plane: all
    - at: 16.978s
      action: link_down
      target: {role: switch, count: 2}
      for: 639ms
      repeat: 4
      every: 484ms
    - at: 17.193s
      action: full_disk
      target: {role: reflector, rack: 13, count: 1}
      for: 960ms
    - at: 17.485s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 165ms
      repeat: 1
      every: 148ms
      disk: keep
    - at: 17.488s
      action: pause
      target: {role: switch, count: 2}
      for: 7.633s
    - at: 17.745s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 48ms
    - at: 17.795s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 3.594s
      repeat: 2
      every: 8.925s
    - at: 18.017s
      action: partition
      target: {role: any, rack: 2}
      for: 1.072s
      repeat: 3
      every: 944ms
      plane: all
    - at: 19.089s
      action: pause
      target: {role: switch, count: 1}
      for: 3.54s
    - at: 19.231s
      action: pause
      target: {role: switch, rack: 11, count: 1}
      for: 6.542s
    - at: 20.092s
      action: impair
      target: {role: link, count: 1}
      for: 7.597s
      delay: 7ms
      jitter: 300ms
    - at: 20.103s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 303ms
      repeat: 3
      every: 804ms
    - at: 20.244s
      action: kill
      target: {role: switch, rack: 9}
      for: 1.781s
      repeat: 3
      every: 5.222s
      disk: keep
    - at: 20.47s
      action: pause
      target: {role: switch, rack: 9, count: 1}
      for: 2.843s
    - at: 20.603s
      action: pause
      target: {role: any, rack: 2}
      for: 1.526s
      repeat: 2
      every: 999ms
    - at: 20.902s
      action: link_down
      target: {role: link, rack: 11, count: 1}
      for: 830ms
      repeat: 4
      every: 1.292s
    - at: 20.979s
      action: pause
      target: {role: reflector, rack: 11, count: 1}
      for: 7.386s
    - at: 21.228s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 6.104s
      reorder: 0.05
    - at: 22.141s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 143ms
      direction: both
    - at: 22.767s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 2s
      repeat: 2
      every: 3.393s
    - at: 22.94s
      action: pause
      target: {role: reflector, rack: 9, count: 1}
      for: 532ms
    - at: 23.133s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 957ms
      disk: old
    - at: 23.135s
      action: full_disk
      target: {role: reflector, site: 0, count: 2}
      for: 722ms
      repeat: 2
      every: 845ms
    - at: 23.27s
      action: kill
      target: {role: switch, count: 1}
      for: 3.567s
      disk: keep
    - at: 23.624s
      action: drain
      target: {role: switch, count: 1}
      for: 1.056s
    - at: 23.68s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 2.771s
      disk: keep
    - at: 24.388s
      action: kill
      target: {role: reflector, count: 2}
      for: 3.382s
      disk: old
    - at: 28.412s
      action: kill
      target: {role: reflector, rack: 11, count: 1}
      for: 2.188s
      disk: corrupt
    - at: 30.642s
      action: pause
      target: {role: switch, rack: 11, count: 1}
      for: 4.407s
    - at: 30.807s
      action: pause
      target: {role: switch, index: [6, 5]}
      for: 6.636s
      repeat: 1
      every: 7.264s
    - at: 30.957s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 106ms
      disk: old
    - at: 31.272s
      action: pause
      target: {role: any, index: [2]}
      for: 5.8s
