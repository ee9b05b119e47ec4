# isolated_drops at 24.6285 s: 02:00:00:00:00:39 in VNI 8 (managed: true): switch-2 dropped packet 1 of flow 89 (rack 3 to 02:00:00:00:00:39 in VNI 8) (already_redirected) while cut off, although rack 4 via switch-2 works
seed: 72008853
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 4
    racks: 5
    links_per_rack: [2, 2]
    segments: 8
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.394s
    tombstone_retention: 4.992s
    segment_hold_down: 263ms
    recovery_timeout: 3s
load:
    duration: 27s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 240ms
      action: partition
      target: {role: any, site: 0}
      for: 2.223s
      from: {role: any, index: [0]}
      plane: control
    - at: 703ms
      action: clock_skew
      target: {role: reflector}
      for: 559ms
      offset: -911ms
    - at: 704ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.012s
      moves_per_second: 20
    - at: 788ms
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.058s
    - at: 1.016s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 11ms
      moves_per_second: 1000
    - at: 2.174s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 3.252s
      repeat: 1
      every: 2.827s
    - at: 2.255s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      for: 981ms
      delay: 6ms
      jitter: 2ms
      reorder: 0.05
    - at: 2.35s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 117ms
      repeat: 3
      every: 74ms
      disk: empty
    - at: 2.393s
      action: impair
      target: {role: rack, rack: 1, count: 1}
      for: 1.707s
      delay: 23ms
      reorder: 0.05
    - at: 2.576s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 2.029s
    - at: 3.341s
      action: kill
      target: {role: switch, rack: 3}
      for: 18ms
      disk: keep
    - at: 3.36s
      action: pause
      target: {role: any, index: [0]}
      for: 1.3s
    - at: 4.177s
      action: pause
      target: {role: reflector}
      for: 3.36s
    - at: 4.584s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.407s
      repeat: 4
      every: 1.527s
      disk: corrupt
    - at: 4.587s
      action: drain
      target: {role: switch, count: 2}
      for: 4.268s
      repeat: 4
      every: 4.344s
    - at: 4.588s
      action: link_down
      target: {role: link, site: 0}
      for: 626ms
    - at: 4.59s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 3.785s
      disk: keep
    - at: 5.948s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 3.337s
    - at: 6.197s
      action: kill
      target: {role: switch, count: 2}
      for: 45ms
      disk: old
    - at: 6.34s
      action: kill
      target: {role: switch, count: 2}
      for: 7.91s
      disk: old
    - at: 7.351s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 5.202s
    - at: 8.409s
      action: link_down
      target: {role: link, rack: 1}
      for: 1.349s
    - at: 8.422s
      action: impair
      target: {role: switch, rack: 1, count: 1}
      for: 1.582s
      jitter: 3ms
      loss: 0.2
    - at: 8.463s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 2.848s
      repeat: 2
      every: 2.678s
      disk: old
    - at: 10.606s
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 608ms
      disk: old
    - at: 11.231s
      action: full_disk
      target: {role: reflector}
      for: 197ms
    - at: 11.297s
      action: clock_skew
      target: {role: switch, rack: 3, count: 1}
      for: 3.413s
      offset: -32ms
    - at: 11.571s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 119ms
      direction: to_rack
    - at: 11.755s
      action: partition
      target: {role: any, rack: 4, count: 1}
      for: 1.493s
      from: {role: switch, site: 0}
      plane: control
    - at: 11.792s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 16ms
      disk: keep
    - at: 12.339s
      action: impair
      target: {role: switch, index: [2, 1]}
      for: 17ms
      jitter: 213ms
      loss: 0.2
      reorder: 0.5
    - at: 12.364s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 6.12s
    - at: 12.699s
      action: link_down
      target: {role: link, count: 2}
      for: 594ms
    - at: 13.256s
      action: impair
      target: {role: reflector, site: 0}
      for: 2.272s
      jitter: 27ms
      loss: 0.5
      reorder: 0.05
    - at: 13.279s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 5.993s
      jitter: 47ms
    - at: 13.476s
      action: link_down
      target: {role: link, count: 2}
      for: 4.792s
    - at: 13.695s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 3.839s
      repeat: 2
      every: 2.632s
    - at: 15.237s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 5.122s
    - at: 18.307s
      action: link_blackhole
      target: {role: link, rack: 4, count: 1}
      for: 2.062s
      repeat: 1
      every: 4.872s
      direction: both
    - at: 18.327s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 1.612s
      repeat: 2
      every: 3.587s
      disk: old
    - at: 22.986s
      action: impair
      target: {role: switch, index: [2, 1]}
      delay: 547ms
      loss: 0.01
      reorder: 0.05
    - at: 23.168s
      action: partition
      target: {role: any, site: 0}
      for: 1.763s
      repeat: 1
      every: 3.995s
      from: {role: reflector, index: [0]}
      plane: all
    - at: 23.429s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 660ms
      direction: to_rack
