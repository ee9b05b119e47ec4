# An error of the checker: a kept disk loads a location whose VM has since timed out in a later rack.
seed: 310000198
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 10
    links_per_rack: [1, 4]
    segments: 30
    vms: 138
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 4.836s
    tombstone_retention: 10m0s
    segment_hold_down: 727ms
    recovery_timeout: 3s
load:
    duration: 26s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 475ms
      action: partition
      target: {role: switch, index: [0, 2]}
      for: 23ms
      plane: control
    - at: 1.61s
      action: kill
      target: {role: any, rack: 1, count: 1}
      for: 2.177s
      disk: old
    - at: 1.879s
      action: slow_disk
      target: {role: reflector}
      for: 1.784s
      repeat: 2
      every: 1.082s
      delay: 1.207s
    - at: 2.042s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 869ms
      repeat: 4
      every: 784ms
      loss: 0.01
    - at: 2.639s
      action: impair
      target: {role: link, rack: 0, df: true}
      for: 2.372s
      loss: 0.01
      reorder: 0.05
    - at: 2.911s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 150ms
    - at: 2.995s
      action: kill
      target: {role: switch, index: [4, 1]}
      for: 3.373s
      disk: old
    - at: 3.063s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 2.087s
      repeat: 3
      every: 3.284s
      direction: both
    - at: 3.261s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0]}
      for: 2.343s
      direction: both
    - at: 4.432s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 2.427s
    - at: 6.043s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 3.469s
      delay: 43ms
      jitter: 7ms
      reorder: 0.5
    - at: 6.044s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 543ms
      moves_per_second: 20
    - at: 6.048s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0]}
      for: 541ms
      repeat: 3
      every: 299ms
      direction: both
    - at: 6.077s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 2.707s
    - at: 6.161s
      action: partition
      target: {role: reflector}
      for: 5.019s
      from: {role: reflector, index: [3]}
      plane: all
    - at: 6.265s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.989s
      moves_per_second: 1000
    - at: 7.305s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 1.772s
      delay: 107ms
    - at: 7.307s
      action: partition
      target: {role: any, site: 1}
      for: 3.201s
      plane: control
    - at: 7.606s
      action: link_blackhole
      target: {role: link, site: 1, count: 1}
      for: 1.024s
      direction: to_switch
    - at: 7.606s
      action: clock_skew
      target: {role: switch, site: 1}
      for: 61ms
      offset: 31ms
    - at: 8.439s
      action: kill
      target: {role: reflector}
      for: 102ms
      repeat: 3
      every: 178ms
      disk: old
    - at: 8.786s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 5.159s
      disk: corrupt
    - at: 9.386s
      action: kill
      target: {role: any, rack: 9, count: 1}
      for: 2.946s
      disk: keep
    - at: 9.512s
      action: kill
      target: {role: any, rack: 1}
      for: 635ms
      disk: old
    - at: 9.654s
      action: partition
      target: {role: reflector, count: 1}
      for: 238ms
      plane: all
    - at: 10.915s
      action: drain
      target: {role: switch, rack: 0}
      for: 1.372s
    - at: 13.572s
      action: clock_skew
      target: {role: reflector}
      for: 17ms
      repeat: 2
      every: 13ms
      offset: -4m13.958s
    - at: 13.706s
      action: drain
      target: {role: switch, rack: 9, df: true}
      for: 703ms
    - at: 14.022s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 737ms
    - at: 14.178s
      action: partition
      target: {role: any, site: 0}
      for: 928ms
      repeat: 3
      every: 1.167s
      from: {role: switch, rack: 2}
      plane: data
    - at: 16.338s
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 2.494s
      disk: empty
    - at: 16.461s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 2.116s
    - at: 16.463s
      action: link_down
      target: {role: link, count: 1}
      for: 910ms
    - at: 17.5s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 736ms
    - at: 17.759s
      action: partition
      target: {role: reflector, count: 1}
      for: 3.082s
      plane: all
    - at: 17.76s
      action: impair
      target: {role: switch, site: 1}
      for: 243ms
      repeat: 4
      every: 519ms
      delay: 1ms
      loss: 0.2
    - at: 18.039s
      action: clock_skew
      target: {role: reflector, rack: 0, count: 1}
      for: 2.789s
      offset: 2m5.169s
    - at: 18.067s
      action: drain
      target: {role: switch, index: [5, 2]}
      for: 363ms
    - at: 18.276s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 12ms
    - at: 18.289s
      action: evacuate
      target: {role: rack, rack: 9}
      moves_per_second: 200
    - at: 18.292s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 5.243s
      delay: 118ms
    - at: 18.296s
      action: kill
      target: {role: reflector, count: 1}
      for: 3.457s
      disk: empty
    - at: 18.312s
      action: clock_skew
      target: {role: rack, index: [6, 1]}
      for: 7.119s
      repeat: 2
      every: 7.736s
      offset: -1.665s
    - at: 18.318s
      action: link_down
      target: {role: rack, count: 2}
      for: 1.27s
      repeat: 3
      every: 1.357s
    - at: 18.479s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
    - at: 18.487s
      action: pause
      target: {role: switch, rack: 0}
      for: 6.039s
    - at: 18.862s
      action: pause
      target: {role: reflector}
      for: 1.147s
    - at: 18.877s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 175ms
      delay: 1ms
    - at: 19.515s
      action: kill
      target: {role: reflector}
      disk: keep
    - at: 19.58s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 26ms
      moves_per_second: 200
    - at: 19.606s
      action: partition
      target: {role: switch, count: 2}
      for: 4.137s
      plane: data
    - at: 19.606s
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 530ms
    - at: 20.347s
      action: clock_skew
      target: {role: rack, index: [7]}
      for: 6.341s
      offset: 4.875s
    - at: 22.174s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 3.749s
    - at: 22.246s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      plane: all
    - at: 22.324s
      action: kill
      target: {role: reflector, count: 1}
      for: 86ms
      disk: corrupt
    - at: 22.332s
      action: link_blackhole
      target: {role: switch, index: [5, 2]}
      for: 529ms
      direction: to_rack
    - at: 22.374s
      action: kill
      target: {role: reflector}
      disk: corrupt
    - at: 22.419s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 881ms
      direction: to_rack
    - at: 22.442s
      action: clock_skew
      target: {role: reflector, rack: 0, count: 1}
      for: 4.104s
      offset: 2h35m2.575s
    - at: 25.545s
      action: kill
      target: {role: reflector, index: [2]}
      disk: empty
    - at: 25.618s
      action: full_disk
      target: {role: reflector, count: 2}
    - at: 25.633s
      action: kill
      target: {role: any, rack: 0}
      disk: corrupt
    - at: 25.971s
      action: link_down
      target: {role: rack, index: [5, 6]}
      for: 45ms
