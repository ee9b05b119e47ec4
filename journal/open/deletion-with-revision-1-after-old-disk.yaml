# final_mismatches at 39.0000 s: 02:00:00:00:00:1d in VNI 3 (managed: true): reflector-0 holds rack 6, expected no rack
seed: 72001941
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 8
    links_per_rack: [2, 4]
    segments: 19
    vms: 78
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.926s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 26
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 117ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 812ms
      repeat: 2
      every: 1.76s
      moves_per_second: 200
    - at: 207ms
      action: link_down
      target: {role: switch, count: 1}
      for: 562ms
    - at: 362ms
      action: pause
      target: {role: reflector, index: [0, 1]}
      for: 5.476s
    - at: 595ms
      action: evacuate
      target: {role: rack, rack: 3}
      for: 2.545s
      repeat: 4
      every: 2.748s
      moves_per_second: 1000
    - at: 630ms
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.717s
    - at: 1.044s
      action: partition
      target: {role: reflector, rack: 2}
      for: 522ms
      from: {role: reflector, rack: 3}
      plane: control
    - at: 1.045s
      action: pause
      target: {role: any, site: 0}
      for: 723ms
    - at: 1.053s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 158ms
      delay: 517ms
    - at: 1.09s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.922s
      delay: 96ms
    - at: 1.097s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 678ms
      repeat: 2
      every: 346ms
      moves_per_second: 20
    - at: 1.183s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 1.407s
    - at: 1.21s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 138ms
      plane: control
    - at: 1.352s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 2.212s
    - at: 1.364s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 2.311s
    - at: 1.459s
      action: partition
      target: {role: any, site: 0}
      for: 139ms
      from: {role: reflector, rack: 0, count: 1}
      plane: control
    - at: 1.699s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 16ms
      jitter: 297ms
      loss: 1
      reorder: 0.05
    - at: 2.393s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 576ms
      disk: empty
    - at: 2.723s
      action: slow_disk
      target: {role: reflector, index: [1, 0]}
      for: 893ms
      repeat: 2
      every: 1.614s
      delay: 44ms
    - at: 3.588s
      action: kill
      target: {role: any, index: [1]}
      for: 252ms
      disk: empty
    - at: 4.751s
      action: partition
      target: {role: switch, count: 2}
      for: 6.148s
      from: {role: switch, rack: 3, count: 1}
      plane: all
    - at: 4.751s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 2.91s
      direction: to_switch
    - at: 5.058s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 596ms
      moves_per_second: 200
    - at: 5.729s
      action: link_blackhole
      target: {role: rack, rack: 3, count: 1}
      for: 6.071s
      direction: to_switch
    - at: 5.838s
      action: partition
      target: {role: switch, rack: 3, df: true}
      for: 726ms
      plane: data
    - at: 5.854s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 1.213s
      repeat: 3
      every: 2.462s
      disk: corrupt
    - at: 6.202s
      action: partition
      target: {role: any, index: [1, 0]}
      for: 3.183s
      from: {role: any, rack: 0}
      plane: all
      one_way: true
    - at: 7.067s
      action: kill
      target: {role: switch, count: 1}
      for: 12ms
      disk: empty
    - at: 7.069s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 29ms
      from: {role: any, count: 2}
      plane: control
    - at: 7.073s
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 2.023s
      disk: keep
    - at: 7.116s
      action: kill
      target: {role: reflector, index: [1]}
      for: 2.302s
      repeat: 4
      every: 3.473s
      disk: empty
    - at: 7.228s
      action: kill
      target: {role: switch, index: [3]}
      for: 1.462s
      repeat: 4
      every: 2.834s
      disk: keep
    - at: 7.438s
      action: impair
      target: {role: link, site: 0}
      for: 7.917s
      jitter: 57ms
    - at: 8.632s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 7.145s
      repeat: 4
      every: 4.83s
    - at: 8.726s
      action: pause
      target: {role: reflector, rack: 7, count: 1}
      for: 4.69s
    - at: 9.007s
      action: evacuate
      target: {role: rack, rack: 7}
      for: 2.2s
      moves_per_second: 20
    - at: 9.181s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 142ms
      direction: to_rack
    - at: 9.352s
      action: drain
      target: {role: switch, count: 2}
      for: 1.72s
    - at: 9.355s
      action: link_blackhole
      target: {role: link, rack: 3, index: [1, 0]}
      for: 1.017s
      direction: both
    - at: 9.824s
      action: impair
      target: {role: switch, site: 0}
      for: 5.164s
      repeat: 2
      every: 4.882s
      delay: 59ms
    - at: 9.89s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 3.874s
      direction: to_switch
    - at: 10.143s
      action: partition
      target: {role: any, site: 0}
      for: 538ms
      plane: all
    - at: 10.562s
      action: kill
      target: {role: switch, count: 1}
      for: 3.202s
      disk: corrupt
    - at: 10.565s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 2.496s
      direction: to_rack
    - at: 10.622s
      action: link_down
      target: {role: link, count: 2}
      for: 990ms
    - at: 10.673s
      action: pause
      target: {role: switch, rack: 6, count: 1}
      for: 104ms
    - at: 10.914s
      action: pause
      target: {role: reflector, index: [1, 0]}
      for: 567ms
    - at: 11.129s
      action: full_disk
      target: {role: reflector, rack: 3, count: 1}
      for: 1.255s
    - at: 11.132s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 30ms
      disk: old
    - at: 11.906s
      action: kill
      target: {role: switch, count: 1}
      for: 580ms
      repeat: 2
      every: 420ms
      disk: old
    - at: 12.44s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 3.862s
    - at: 12.574s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 7.202s
      disk: old
    - at: 13.361s
      action: kill
      target: {role: any, count: 2}
      for: 2.568s
      disk: keep
    - at: 13.766s
      action: pause
      target: {role: any, count: 1}
      for: 2.033s
    - at: 17.061s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 4.893s
      repeat: 2
      every: 2.458s
    - at: 17.386s
      action: link_down
      target: {role: link, rack: 3}
      for: 1.59s
    - at: 18.197s
      action: kill
      target: {role: switch, site: 0}
      for: 1.31s
      disk: keep
    - at: 19.407s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 7.548s
      moves_per_second: 1000
    - at: 20.628s
      action: pause
      target: {role: any, rack: 3}
      for: 1.769s
    - at: 22.868s
      action: slow_disk
      target: {role: reflector}
      for: 1.932s
      delay: 17ms
    - at: 23.953s
      action: full_disk
      target: {role: reflector}
      for: 87ms
    - at: 24.99s
      action: pause
      target: {role: reflector, count: 1}
      for: 2.047s
    - at: 26.108s
      action: clock_skew
      target: {role: reflector, index: [1]}
      for: 1.701s
      repeat: 1
      every: 933ms
      offset: 2h17m54.062s
