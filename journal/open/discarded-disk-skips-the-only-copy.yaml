# A reflector discarded an old disk, and served without the switch that had the only copy. It now waits.
seed: 9502626
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 4]
    segments: 5
    vms: 48
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 3.65s
    tombstone_retention: 2.573s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 25s
    moves_per_second: 21
    prepared_moves: 0.5
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 555ms
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 1.062s
      direction: to_switch
    - at: 556ms
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 3.651s
      disk: keep
    - at: 1.343s
      action: slow_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 775ms
      repeat: 3
      every: 640ms
      delay: 1.944s
    - at: 1.35s
      action: partition
      target: {role: reflector, index: [0, 1]}
      for: 2.058s
      from: {role: reflector, count: 1}
      plane: all
    - at: 1.618s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 2.697s
      delay: 10ms
      jitter: 30ms
      loss: 0.5
    - at: 1.621s
      action: pause
      target: {role: reflector}
      for: 2.56s
    - at: 1.627s
      action: drain
      target: {role: switch, rack: 3}
      for: 5.127s
    - at: 1.663s
      action: kill
      target: {role: switch, site: 0}
      for: 2.399s
      disk: corrupt
    - at: 1.777s
      action: pause
      target: {role: switch, rack: 2}
      for: 24ms
    - at: 2.211s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 10ms
      disk: keep
    - at: 2.302s
      action: partition
      target: {role: reflector}
      for: 11ms
      plane: control
    - at: 2.649s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 2.589s
    - at: 3.472s
      action: link_blackhole
      target: {role: switch, rack: 5, df: true}
      for: 945ms
      direction: to_rack
    - at: 4.267s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 5.669s
      direction: to_rack
    - at: 4.328s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 1.116s
      from: {role: switch, count: 1}
      plane: control
    - at: 4.687s
      action: pause
      target: {role: switch, site: 0}
      for: 732ms
    - at: 4.703s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 500ms
      plane: control
      one_way: true
    - at: 4.806s
      action: slow_disk
      target: {role: reflector}
      for: 4.579s
      delay: 45ms
    - at: 4.846s
      action: partition
      target: {role: any, site: 0}
      for: 7.086s
      plane: all
    - at: 5.219s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 1.077s
      direction: to_rack
    - at: 5.246s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 4.283s
    - at: 5.912s
      action: pause
      target: {role: reflector, rack: 2}
      for: 428ms
    - at: 5.984s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 3.056s
      repeat: 2
      every: 1.561s
      direction: both
    - at: 6.115s
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 2.642s
      disk: corrupt
    - at: 6.841s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 934ms
      plane: all
    - at: 7.177s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 280ms
      disk: empty
    - at: 8.347s
      action: clock_skew
      target: {role: reflector, index: [0]}
      for: 3.264s
      offset: 1h40m9.37s
    - at: 8.575s
      action: slow_disk
      target: {role: reflector}
      for: 601ms
      repeat: 4
      every: 348ms
      delay: 15ms
    - at: 8.773s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 1.242s
      repeat: 2
      every: 2.793s
      disk: keep
    - at: 9.066s
      action: impair
      target: {role: reflector, count: 2}
      for: 58ms
      repeat: 2
      every: 147ms
      reorder: 0.05
    - at: 9.975s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 5.421s
      direction: both
    - at: 10.426s
      action: pause
      target: {role: reflector}
      for: 7.037s
    - at: 11.619s
      action: slow_disk
      target: {role: reflector, index: [0, 1]}
      for: 4.327s
      delay: 419ms
    - at: 12.577s
      action: link_blackhole
      target: {role: rack, rack: 6, count: 1}
      for: 3.749s
      direction: to_rack
    - at: 12.843s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 12ms
      repeat: 2
      every: 17ms
    - at: 13.18s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 5.8s
    - at: 13.283s
      action: impair
      target: {role: link, site: 0, count: 2}
      for: 3.161s
      jitter: 236ms
    - at: 13.667s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 541ms
      repeat: 4
      every: 295ms
      delay: 129ms
    - at: 13.671s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 335ms
      disk: old
    - at: 13.676s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 2.622s
      repeat: 4
      every: 6.102s
      plane: all
    - at: 13.918s
      action: partition
      target: {role: switch, index: [1]}
      for: 1.672s
      plane: all
    - at: 14.375s
      action: drain
      target: {role: switch, rack: 4, count: 1}
      for: 129ms
    - at: 14.485s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 151ms
      disk: old
    - at: 14.59s
      action: impair
      target: {role: link, site: 0, count: 1}
      for: 370ms
      delay: 11ms
      jitter: 4ms
      reorder: 0.05
    - at: 14.607s
      action: kill
      target: {role: reflector, count: 2}
      for: 18ms
      repeat: 2
      every: 52ms
      disk: keep
    - at: 14.826s
      action: slow_disk
      target: {role: reflector, index: [0]}
      for: 719ms
      delay: 84ms
    - at: 15.737s
      action: link_down
      target: {role: link, rack: 6}
      for: 976ms
    - at: 15.905s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 28ms
    - at: 16.003s
      action: clock_skew
      target: {role: switch, rack: 2, count: 1}
      for: 68ms
      offset: -14ms
    - at: 16.024s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 1.452s
    - at: 16.173s
      action: link_blackhole
      target: {role: switch, rack: 3, count: 1}
      for: 720ms
      direction: to_switch
    - at: 16.327s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 3.126s
      moves_per_second: 200
    - at: 16.539s
      action: impair
      target: {role: reflector, rack: 2, count: 1}
      for: 1.865s
      delay: 8ms
      jitter: 2ms
      loss: 0.5
    - at: 16.548s
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 830ms
      disk: keep
    - at: 16.992s
      action: link_down
      target: {role: link, count: 1}
      for: 1.059s
    - at: 17.099s
      action: pause
      target: {role: switch, index: [1]}
      for: 11ms
    - at: 18.465s
      action: partition
      target: {role: any, site: 0}
      plane: all
    - at: 18.469s
      action: partition
      target: {role: any, site: 0}
      for: 5.089s
      plane: control
    - at: 18.53s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 5.612s
      disk: corrupt
    - at: 18.562s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 4.809s
      plane: all
    - at: 18.611s
      action: partition
      target: {role: reflector, count: 1}
      for: 4.801s
      from: {role: reflector, rack: 3}
      plane: control
    - at: 19.743s
      action: clock_skew
      target: {role: any, count: 2}
      for: 11ms
      offset: -267ms
    - at: 20.23s
      action: pause
      target: {role: any, rack: 6, count: 1}
      for: 23ms
    - at: 20.235s
      action: pause
      target: {role: switch, index: [0]}
      for: 1.59s
      repeat: 4
      every: 1.53s
    - at: 20.288s
      action: kill
      target: {role: reflector}
      for: 26ms
      disk: old
    - at: 20.647s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
    - at: 21.761s
      action: link_down
      target: {role: switch, rack: 1}
      for: 2.583s
    - at: 22.689s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      jitter: 142ms
      loss: 0.01
      reorder: 0.5
    - at: 22.699s
      action: pause
      target: {role: switch, count: 1}
      for: 3.647s
    - at: 22.905s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1, 0]}
      for: 6.511s
      direction: to_rack
    - at: 23.175s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.562s
      repeat: 4
      every: 928ms
    - at: 23.324s
      action: kill
      target: {role: any, count: 2}
      for: 128ms
      disk: keep
    - at: 23.329s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 1.768s
      plane: data
    - at: 23.373s
      action: link_blackhole
      target: {role: switch, rack: 6, count: 1}
      for: 12ms
      direction: both
    - at: 23.399s
      action: partition
      target: {role: switch, rack: 0}
      for: 6.751s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 23.614s
      action: link_down
      target: {role: link, rack: 4}
      for: 1.391s
    - at: 24.82s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 3.199s
    - at: 24.978s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 4.628s
