# stale_overrides at 25.3049 s: 02:00:00:00:00:87 in VNI 2 (managed: false): switch-1 points to rack 1 again after the VM's deletion
seed: 72012477
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 13
    links_per_rack: [2, 4]
    segments: 11
    vms: 133
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.982s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 28
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 909ms
      action: partition
      target: {role: reflector, rack: 8}
      for: 2.301s
      from: {role: reflector}
      plane: control
    - at: 1.144s
      action: kill
      target: {role: any, index: [1]}
      for: 15ms
      repeat: 2
      every: 26ms
      disk: corrupt
    - at: 3.337s
      action: drain
      target: {role: switch, count: 2}
      for: 1.065s
      repeat: 3
      every: 2.567s
    - at: 3.343s
      action: full_disk
      target: {role: reflector, index: [1]}
      for: 4.835s
    - at: 4.137s
      action: partition
      target: {role: switch, site: 0}
      for: 714ms
      repeat: 4
      every: 503ms
      from: {role: any, site: 0, count: 1}
      plane: all
    - at: 4.655s
      action: partition
      target: {role: reflector, index: [1]}
      for: 3.566s
      from: {role: any, rack: 3, count: 1}
      plane: control
    - at: 4.999s
      action: pause
      target: {role: switch, rack: 3, count: 1}
      for: 1.731s
      repeat: 4
      every: 3.336s
    - at: 5.63s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 2.976s
    - at: 5.644s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 579ms
      delay: 16ms
    - at: 5.72s
      action: kill
      target: {role: reflector, count: 1}
      for: 13ms
      disk: keep
    - at: 5.729s
      action: pause
      target: {role: reflector, index: [1, 0]}
      for: 2.356s
    - at: 6.17s
      action: pause
      target: {role: reflector, rack: 0}
      for: 6.335s
    - at: 6.56s
      action: clock_skew
      target: {role: reflector, index: [0]}
      for: 10ms
      offset: 1.41s
    - at: 6.57s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 988ms
      moves_per_second: 20
    - at: 6.571s
      action: partition
      target: {role: switch, index: [4, 3]}
      for: 456ms
      from: {role: switch, site: 0, count: 1}
      plane: all
    - at: 6.586s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 42ms
      delay: 1.027s
    - at: 6.794s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 7.007s
      plane: all
    - at: 6.944s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 587ms
    - at: 7.116s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 1.256s
    - at: 7.492s
      action: link_blackhole
      target: {role: link, rack: 12}
      for: 1.84s
      direction: to_switch
    - at: 7.885s
      action: full_disk
      target: {role: reflector, index: [1, 0]}
      for: 2.468s
    - at: 8.087s
      action: kill
      target: {role: switch, index: [2]}
      for: 1.867s
      disk: old
    - at: 8.148s
      action: impair
      target: {role: reflector, site: 0, count: 2}
      for: 4.882s
      repeat: 3
      every: 2.441s
      delay: 68ms
      jitter: 8ms
      reorder: 0.05
    - at: 8.295s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 3.902s
    - at: 9.583s
      action: kill
      target: {role: reflector}
      for: 11ms
      disk: empty
    - at: 9.618s
      action: link_blackhole
      target: {role: link, site: 0, count: 2}
      for: 5.263s
      repeat: 3
      every: 10.661s
      direction: to_rack
    - at: 9.653s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 32ms
      delay: 67ms
    - at: 9.762s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.356s
      moves_per_second: 1000
    - at: 9.954s
      action: partition
      target: {role: reflector, index: [0]}
      for: 3.455s
      from: {role: reflector, rack: 0, count: 1}
      plane: data
    - at: 9.978s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 7.193s
      from: {role: switch, rack: 0, df: true}
      plane: all
      one_way: true
    - at: 10.089s
      action: slow_disk
      target: {role: reflector, rack: 3, count: 1}
      for: 1.86s
      delay: 402ms
    - at: 10.114s
      action: partition
      target: {role: switch, index: [3, 1]}
      for: 6.773s
      plane: data
      one_way: true
    - at: 10.3s
      action: kill
      target: {role: switch, index: [5, 1]}
      for: 3.399s
      disk: keep
    - at: 10.96s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 5.722s
      direction: to_rack
    - at: 11.188s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 5.669s
      moves_per_second: 200
    - at: 11.189s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 132ms
    - at: 12.758s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.377s
    - at: 13.485s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 2.633s
      plane: control
    - at: 13.963s
      action: link_blackhole
      target: {role: link, site: 0, count: 2}
      for: 20ms
      direction: to_rack
    - at: 14.239s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 28ms
      disk: corrupt
    - at: 14.902s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.909s
    - at: 15.1s
      action: link_blackhole
      target: {role: link, rack: 3, count: 1}
      for: 3.235s
      repeat: 1
      every: 8.219s
      direction: to_switch
    - at: 15.105s
      action: kill
      target: {role: reflector, count: 1}
      for: 45ms
      repeat: 4
      every: 91ms
      disk: empty
    - at: 15.402s
      action: pause
      target: {role: switch, count: 2}
      for: 1.798s
    - at: 16.142s
      action: link_down
      target: {role: link, rack: 3, count: 1}
      for: 2.013s
    - at: 16.774s
      action: kill
      target: {role: reflector}
      for: 2.092s
      disk: old
    - at: 16.837s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 3.185s
      disk: keep
    - at: 17.718s
      action: pause
      target: {role: switch, index: [2, 3]}
      for: 5.748s
      repeat: 1
      every: 7.024s
    - at: 17.966s
      action: drain
      target: {role: switch, rack: 4, count: 1}
      for: 835ms
    - at: 18.009s
      action: impair
      target: {role: link, site: 0, count: 2}
      for: 588ms
      delay: 12ms
      loss: 0.01
      reorder: 0.5
    - at: 18.89s
      action: kill
      target: {role: any, rack: 0}
      for: 2.067s
      disk: keep
    - at: 19.255s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 3.89s
      disk: keep
    - at: 19.259s
      action: kill
      target: {role: any, index: [0, 1]}
      for: 35ms
      disk: keep
    - at: 19.555s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 14ms
      offset: 2.144s
    - at: 21.742s
      action: link_blackhole
      target: {role: switch, rack: 3, count: 1}
      for: 1.668s
      direction: both
    - at: 22.808s
      action: impair
      target: {role: any, site: 0, count: 1}
      for: 2.342s
      delay: 430ms
