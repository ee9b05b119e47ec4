# final_mismatches at 42.8500 s: switch-1 does not use rack 3 via switch-5
seed: 72006855
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [1, 4]
    segments: 15
    vms: 114
    site_affinity: 1
    large_racks: {count: 1, vms: 28}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.159s
    segment_hold_down: 61ms
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 26
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 306ms
      action: partition
      target: {role: switch, rack: 5}
      for: 5.73s
      plane: all
      one_way: true
    - at: 335ms
      action: drain
      target: {role: switch, rack: 0}
      for: 30ms
    - at: 654ms
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 4.76s
      disk: old
    - at: 1.149s
      action: partition
      target: {role: reflector, index: [2, 4]}
      for: 20ms
      from: {role: reflector}
      plane: control
    - at: 1.68s
      action: partition
      target: {role: any, site: 0}
      for: 2.273s
      plane: all
      one_way: true
    - at: 2.437s
      action: partition
      target: {role: switch, rack: 5}
      for: 3.81s
      repeat: 2
      every: 7.123s
      plane: data
      one_way: true
    - at: 2.735s
      action: kill
      target: {role: switch, count: 2}
      for: 1.161s
      disk: old
    - at: 2.749s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 29ms
      from: {role: reflector, rack: 5}
      plane: all
    - at: 3.715s
      action: partition
      target: {role: any, rack: 6, count: 1}
      for: 5.084s
      repeat: 2
      every: 3.666s
      plane: all
      one_way: true
    - at: 3.935s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 47ms
    - at: 3.94s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 2.921s
    - at: 4.432s
      action: partition
      target: {role: switch, rack: 6, count: 1}
      for: 3.519s
      from: {role: switch, index: [0, 2]}
      plane: control
    - at: 6.266s
      action: kill
      target: {role: reflector}
      for: 174ms
      disk: corrupt
    - at: 7.244s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 50ms
      repeat: 3
      every: 40ms
      plane: all
    - at: 7.251s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 825ms
      disk: old
    - at: 7.283s
      action: impair
      target: {role: switch, rack: 3, df: true}
      for: 137ms
      delay: 47ms
      loss: 0.2
      reorder: 0.5
    - at: 7.308s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 5.767s
    - at: 7.316s
      action: impair
      target: {role: reflector, index: [5, 4]}
      for: 2.65s
      delay: 336ms
      loss: 0.01
    - at: 7.417s
      action: link_down
      target: {role: switch, index: [0]}
      for: 497ms
    - at: 7.503s
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 149ms
      disk: old
    - at: 7.689s
      action: partition
      target: {role: reflector, index: [2, 5]}
      for: 748ms
      plane: all
    - at: 7.758s
      action: kill
      target: {role: switch, rack: 3}
      for: 33ms
      disk: keep
    - at: 7.807s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 848ms
      repeat: 3
      every: 547ms
      disk: keep
    - at: 7.996s
      action: link_down
      target: {role: switch, rack: 3, df: true}
      for: 2.183s
      repeat: 4
      every: 4.212s
    - at: 8.346s
      action: pause
      target: {role: reflector, rack: 3}
      for: 508ms
    - at: 8.88s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 6.289s
      disk: keep
    - at: 9.932s
      action: kill
      target: {role: switch, site: 2, count: 1}
      for: 746ms
      disk: corrupt
    - at: 11.172s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 754ms
      repeat: 2
      every: 903ms
      direction: both
    - at: 11.639s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 572ms
      disk: keep
    - at: 12.036s
      action: clock_skew
      target: {role: reflector, rack: 5, count: 1}
      for: 1.244s
      repeat: 4
      every: 1.711s
      offset: 29m57.171s
    - at: 12.696s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 3.435s
      repeat: 2
      every: 10.171s
      delay: 472ms
    - at: 13.566s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.035s
      moves_per_second: 1000
    - at: 13.63s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 5.672s
      moves_per_second: 20
    - at: 14.611s
      action: drain
      target: {role: switch, site: 0}
      for: 6.278s
    - at: 14.856s
      action: kill
      target: {role: switch, count: 2}
      for: 125ms
      repeat: 4
      every: 215ms
      disk: keep
    - at: 14.861s
      action: link_blackhole
      target: {role: switch, index: [0]}
      for: 3.994s
      direction: to_switch
    - at: 15.148s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 754ms
      disk: keep
    - at: 16.157s
      action: partition
      target: {role: switch, index: [2, 0]}
      for: 60ms
      from: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 16.24s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 504ms
    - at: 16.457s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 28ms
      repeat: 4
      every: 17ms
      direction: both
    - at: 17.126s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 1.527s
      delay: 800ms
    - at: 17.464s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 5.321s
    - at: 17.663s
      action: kill
      target: {role: reflector, count: 1}
      for: 2.333s
      disk: old
    - at: 18.466s
      action: impair
      target: {role: switch, rack: 3, df: true}
      for: 791ms
      loss: 0.5
    - at: 18.662s
      action: partition
      target: {role: switch, rack: 5}
      for: 3.419s
      from: {role: any, index: [5]}
      plane: data
      one_way: true
    - at: 18.664s
      action: link_down
      target: {role: link, rack: 0}
      for: 7.235s
    - at: 18.843s
      action: kill
      target: {role: reflector, rack: 3, count: 1}
      for: 11ms
      disk: old
    - at: 19.54s
      action: partition
      target: {role: reflector}
      for: 6.194s
      plane: all
    - at: 20.43s
      action: link_blackhole
      target: {role: link, rack: 3, df: true}
      for: 982ms
      direction: to_rack
    - at: 20.435s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 5.521s
    - at: 21.458s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 843ms
      moves_per_second: 200
    - at: 22.03s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 628ms
    - at: 22.246s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 60ms
      repeat: 2
      every: 37ms
      delay: 66ms
    - at: 23.327s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 553ms
      delay: 18ms
    - at: 23.512s
      action: clock_skew
      target: {role: any, rack: 3, count: 1}
      for: 2.019s
      offset: -373ms
    - at: 24.899s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 5.059s
    - at: 25.288s
      action: full_disk
      target: {role: reflector, rack: 3, count: 1}
      for: 3.126s
      repeat: 2
      every: 1.776s
    - at: 25.751s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 2.387s
    - at: 26.044s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 121ms
    - at: 26.436s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 162ms
      disk: old
    - at: 26.459s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 128ms
      disk: empty
    - at: 27.55s
      action: kill
      target: {role: reflector}
      for: 4.695s
      disk: old
    - at: 27.726s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      from: {role: reflector}
      plane: control
    - at: 29.389s
      action: impair
      target: {role: switch, site: 2, count: 1}
      for: 3.44s
      repeat: 1
      every: 4.78s
      jitter: 1ms
    - at: 29.519s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 2.447s
      disk: corrupt
    - at: 29.803s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 2.493s
      disk: old
    - at: 30.122s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 2.53s
    - at: 30.222s
      action: partition
      target: {role: any, site: 0}
      for: 628ms
      from: {role: any, count: 2}
      plane: all
      one_way: true
    - at: 31.718s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 5.739s
    - at: 32.359s
      action: kill
      target: {role: switch, count: 1}
      for: 177ms
      repeat: 2
      every: 314ms
      disk: old
