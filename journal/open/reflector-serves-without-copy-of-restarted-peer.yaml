# Dense seed 530001983: an old disk has the only records of VMs that have moved to a rack without a link, and their former rack denies them.
seed: 530001983
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 4
    links_per_rack: [1, 4]
    segments: 15
    vms: 60
    segment_size_zipf: 1
    site_affinity: 1
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 2.797s
    segment_hold_down: 280ms
    recovery_timeout: 3s
load:
    duration: 27s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 354ms
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 2.394s
      jitter: 1ms
      loss: 0.05
    - at: 1.327s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 1.435s
      repeat: 2
      every: 3.081s
      moves_per_second: 20
    - at: 1.632s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 1.115s
    - at: 1.816s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 2.944s
      direction: both
    - at: 2.046s
      action: partition
      target: {role: switch, rack: 1, df: true}
      for: 5.811s
      from: {role: switch, rack: 1, count: 1}
      plane: all
    - at: 2.779s
      action: drain
      target: {role: switch, count: 1}
      for: 7.032s
    - at: 2.784s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 195ms
      moves_per_second: 20
    - at: 2.793s
      action: link_blackhole
      target: {role: switch, rack: 0, df: true}
      for: 1.768s
      direction: to_switch
    - at: 2.971s
      action: partition
      target: {role: reflector}
      for: 1.918s
      plane: control
      one_way: true
    - at: 3.338s
      action: pause
      target: {role: any, index: [0, 3]}
      for: 2.515s
    - at: 3.811s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 953ms
    - at: 3.983s
      action: pause
      target: {role: reflector, rack: 0}
      for: 2.781s
      repeat: 4
      every: 2.328s
    - at: 4.761s
      action: slow_disk
      target: {role: reflector, index: [0, 2]}
      for: 1.159s
      delay: 23ms
    - at: 4.786s
      action: clock_skew
      target: {role: switch, rack: 1, count: 1}
      for: 696ms
      offset: 15h46m12.773s
    - at: 4.97s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 537ms
      repeat: 3
      every: 688ms
    - at: 5s
      action: clock_skew
      target: {role: switch, site: 1}
      for: 17ms
      repeat: 2
      every: 9ms
      offset: 2h40m2.014s
    - at: 5.369s
      action: clock_skew
      target: {role: switch, rack: 2, df: true}
      for: 923ms
      repeat: 4
      every: 2.674s
      offset: -10m17.894s
    - at: 5.594s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 4.441s
    - at: 5.897s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 15ms
      direction: both
    - at: 5.948s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 4.694s
    - at: 6.034s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 25ms
      delay: 320ms
      jitter: 291ms
      loss: 0.2
    - at: 6.386s
      action: partition
      target: {role: any, site: 0}
      for: 3.732s
      repeat: 2
      every: 6.737s
      from: {role: reflector}
      plane: control
    - at: 6.626s
      action: pause
      target: {role: any, site: 1, count: 2}
      for: 4.414s
    - at: 7.325s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 3.972s
      direction: both
    - at: 7.327s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 2.887s
    - at: 7.33s
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 5.111s
      delay: 197ms
    - at: 7.477s
      action: partition
      target: {role: switch, index: [0]}
      for: 126ms
      repeat: 4
      every: 69ms
      from: {role: reflector, rack: 2}
      plane: control
    - at: 8.601s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 3.916s
    - at: 9.489s
      action: clock_skew
      target: {role: reflector, rack: 2}
      for: 5.727s
      offset: -7m45.081s
    - at: 9.689s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 7.034s
      from: {role: reflector, rack: 2}
      plane: control
    - at: 9.697s
      action: pause
      target: {role: reflector}
      for: 518ms
    - at: 9.819s
      action: kill
      target: {role: switch, count: 1}
      for: 1.161s
      repeat: 2
      every: 987ms
      disk: empty
    - at: 9.908s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 611ms
    - at: 10.067s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 2.659s
      plane: control
      one_way: true
    - at: 11.015s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.957s
      repeat: 3
      every: 4.989s
      disk: corrupt
    - at: 11.095s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 376ms
      direction: both
    - at: 11.372s
      action: kill
      target: {role: switch, site: 1, count: 2}
      for: 1.637s
      disk: old
    - at: 12.611s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 755ms
    - at: 12.979s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.236s
    - at: 13.421s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 5.572s
      disk: old
    - at: 13.701s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 3.318s
      from: {role: switch, rack: 2, count: 1}
      plane: control
    - at: 13.809s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 7.697s
    - at: 14.068s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 707ms
      disk: corrupt
    - at: 14.091s
      action: link_down
      target: {role: link, rack: 3, count: 1}
      for: 4.495s
      repeat: 2
      every: 4.134s
    - at: 14.602s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.792s
      repeat: 1
      every: 4.092s
    - at: 15.217s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 5.288s
      repeat: 1
      every: 6.255s
      disk: keep
    - at: 15.322s
      action: pause
      target: {role: reflector, count: 2}
      for: 169ms
    - at: 15.323s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 565ms
    - at: 16.016s
      action: kill
      target: {role: reflector}
      for: 1.51s
      disk: old
    - at: 18.3s
      action: kill
      target: {role: reflector, index: [5]}
      for: 62ms
      repeat: 1
      every: 156ms
      disk: keep
