# The comparison of an empty import had no digest, so a recovering reflector took it for a join and did not answer.
seed: 9001639
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [2, 4]
    segments: 13
    vms: 102
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 4.641s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 38s
    moves_per_second: 7
    move_zipf: 1.2
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 487ms
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 13ms
      disk: empty
    - at: 794ms
      action: kill
      target: {role: reflector, index: [4]}
      for: 728ms
      disk: keep
    - at: 970ms
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 6.574s
    - at: 1.107s
      action: partition
      target: {role: any, site: 2}
      for: 1.056s
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 1.204s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 922ms
      repeat: 4
      every: 736ms
    - at: 1.247s
      action: impair
      target: {role: switch, rack: 1}
      for: 2.656s
      delay: 212ms
      loss: 0.5
    - at: 2.204s
      action: kill
      target: {role: reflector, rack: 0}
      for: 880ms
      disk: empty
    - at: 3.047s
      action: impair
      target: {role: any, site: 0, count: 1}
      for: 3.369s
      reorder: 0.05
    - at: 3.139s
      action: partition
      target: {role: reflector, index: [1, 2]}
      for: 756ms
      from: {role: reflector, rack: 6, count: 1}
      plane: all
      one_way: true
    - at: 4.205s
      action: kill
      target: {role: switch, count: 1}
      for: 83ms
      disk: corrupt
    - at: 4.392s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 24ms
      delay: 14ms
    - at: 5.264s
      action: link_blackhole
      target: {role: link, rack: 6, count: 1}
      for: 1.034s
      direction: to_rack
    - at: 6.153s
      action: link_down
      target: {role: link, count: 2}
      for: 6.615s
    - at: 6.375s
      action: kill
      target: {role: reflector, count: 1}
      for: 5.642s
      disk: old
    - at: 6.39s
      action: pause
      target: {role: any, rack: 3, count: 1}
      for: 7.645s
      repeat: 3
      every: 6.333s
    - at: 6.418s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 581ms
      moves_per_second: 1000
    - at: 6.503s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 645ms
    - at: 7.277s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 35ms
      plane: data
    - at: 7.953s
      action: slow_disk
      target: {role: reflector}
      for: 707ms
      delay: 356ms
    - at: 8.526s
      action: slow_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 517ms
      repeat: 3
      every: 1.206s
      delay: 18ms
    - at: 9.346s
      action: partition
      target: {role: any, site: 0}
      for: 1.435s
      from: {role: switch, count: 2}
      plane: data
      one_way: true
    - at: 9.777s
      action: kill
      target: {role: any, rack: 8, count: 1}
      for: 661ms
      disk: empty
    - at: 10.213s
      action: pause
      target: {role: any, index: [1, 0]}
      for: 180ms
      repeat: 4
      every: 523ms
    - at: 10.252s
      action: link_blackhole
      target: {role: link, rack: 6, count: 1}
      for: 861ms
      repeat: 2
      every: 613ms
      direction: to_rack
    - at: 10.44s
      action: pause
      target: {role: switch, index: [5]}
      for: 301ms
    - at: 10.671s
      action: pause
      target: {role: switch, rack: 3, count: 1}
      for: 1.517s
    - at: 11.834s
      action: partition
      target: {role: any, rack: 11}
      for: 7.368s
      repeat: 3
      every: 5.335s
      plane: control
    - at: 12.386s
      action: impair
      target: {role: rack, rack: 0}
      for: 14ms
      delay: 4ms
      jitter: 55ms
      loss: 0.05
    - at: 12.564s
      action: partition
      target: {role: switch, count: 2}
      for: 537ms
      from: {role: reflector, site: 1, count: 2}
      plane: control
      one_way: true
    - at: 12.664s
      action: kill
      target: {role: reflector, rack: 1}
      for: 662ms
      disk: old
    - at: 12.675s
      action: link_blackhole
      target: {role: link, site: 1, count: 1}
      for: 646ms
      direction: to_switch
    - at: 12.789s
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 4.581s
      repeat: 2
      every: 2.356s
      disk: corrupt
    - at: 12.884s
      action: slow_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 3.054s
      delay: 36ms
    - at: 13.297s
      action: partition
      target: {role: switch, site: 1, count: 1}
      for: 143ms
      plane: all
      one_way: true
    - at: 15.257s
      action: pause
      target: {role: switch, index: [2, 1]}
      for: 1.262s
    - at: 16.446s
      action: partition
      target: {role: switch, rack: 7, count: 1}
      for: 4.357s
      plane: data
    - at: 17.241s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 60ms
      disk: keep
    - at: 17.285s
      action: kill
      target: {role: reflector, count: 2}
      for: 1.164s
      repeat: 4
      every: 797ms
      disk: keep
    - at: 17.691s
      action: clock_skew
      target: {role: switch, count: 2}
      for: 105ms
      offset: 12.709s
    - at: 17.752s
      action: impair
      target: {role: switch, count: 2}
      for: 2.444s
      delay: 14ms
      reorder: 0.5
    - at: 18.285s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 13ms
      moves_per_second: 1000
    - at: 19.863s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 6.741s
      direction: to_switch
    - at: 20.228s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 869ms
      repeat: 3
      every: 1.919s
    - at: 20.309s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 16ms
      direction: to_switch
    - at: 20.369s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 1.374s
      direction: to_rack
    - at: 20.823s
      action: partition
      target: {role: any, rack: 6}
      for: 5.465s
      plane: all
      one_way: true
    - at: 21.073s
      action: link_down
      target: {role: link, rack: 6, index: [0]}
      for: 1.083s
    - at: 21.744s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 669ms
      disk: keep
    - at: 21.772s
      action: kill
      target: {role: switch, site: 1}
      for: 862ms
      disk: old
    - at: 21.935s
      action: link_down
      target: {role: link, site: 1, count: 2}
      for: 2.525s
    - at: 22.32s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 7.698s
      from: {role: switch, site: 0, count: 2}
      plane: all
      one_way: true
    - at: 22.563s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 198ms
      repeat: 3
      every: 570ms
      direction: to_switch
    - at: 23.081s
      action: link_down
      target: {role: link, site: 1, count: 1}
      for: 400ms
    - at: 23.121s
      action: partition
      target: {role: any, rack: 10, count: 1}
      for: 5.909s
      from: {role: any, count: 2}
      plane: all
      one_way: true
    - at: 23.377s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.46s
      plane: all
      one_way: true
    - at: 24.069s
      action: partition
      target: {role: any, site: 1}
      for: 7.808s
      plane: control
    - at: 25.45s
      action: kill
      target: {role: reflector}
      for: 1.425s
      disk: corrupt
    - at: 26.564s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 7.072s
      disk: old
    - at: 26.876s
      action: partition
      target: {role: reflector, count: 2}
      for: 1.229s
      repeat: 4
      every: 656ms
      from: {role: switch, site: 1, count: 1}
      plane: all
    - at: 27.307s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 2.386s
      disk: keep
    - at: 28.418s
      action: partition
      target: {role: any, site: 0}
      for: 3.22s
      from: {role: reflector, site: 1, count: 1}
      plane: control
    - at: 30.171s
      action: impair
      target: {role: any, index: [4, 5]}
      for: 2.624s
      delay: 287ms
      loss: 0.2
      reorder: 0.5
    - at: 30.438s
      action: kill
      target: {role: reflector, rack: 10, count: 1}
      for: 2.817s
      disk: old
    - at: 31.992s
      action: kill
      target: {role: reflector, count: 2}
      disk: corrupt
    - at: 32.839s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 6.174s
      repeat: 2
      every: 15.139s
      plane: control
    - at: 32.951s
      action: kill
      target: {role: switch, count: 2}
      for: 18ms
      disk: old
    - at: 35.13s
      action: link_down
      target: {role: link, rack: 4, count: 1}
      for: 1.795s
    - at: 36.62s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 189ms
      moves_per_second: 1000
