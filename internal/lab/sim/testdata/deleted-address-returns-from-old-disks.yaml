# Every disk is old, the rack has no link, and a deleted address returns.
seed: 310000646
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 9
    links_per_rack: [1, 2]
    segments: 24
    vms: 96
    segment_size_zipf: 0.8
    site_affinity: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 2.626s
    segment_hold_down: 21ms
    recovery_timeout: 3s
load:
    duration: 33s
    moves_per_second: 7
    move_zipf: 1.2
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 383ms
      action: evacuate
      target: {role: rack, rack: 6}
      for: 975ms
      moves_per_second: 1000
    - at: 737ms
      action: kill
      target: {role: switch, site: 1, count: 2}
      for: 150ms
      disk: corrupt
    - at: 738ms
      action: pause
      target: {role: switch, count: 2}
      for: 720ms
      repeat: 4
      every: 786ms
    - at: 996ms
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 1.253s
    - at: 1.067s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 7.961s
      direction: to_switch
    - at: 1.283s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 644ms
      direction: to_rack
    - at: 2.044s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 345ms
      from: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 2.177s
      action: partition
      target: {role: any, count: 1}
      for: 4.368s
      plane: all
    - at: 2.392s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 6.464s
    - at: 2.434s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 61ms
    - at: 2.441s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 3.86s
      repeat: 4
      every: 6.785s
      plane: all
    - at: 3.545s
      action: partition
      target: {role: any, count: 2}
      for: 2.873s
      plane: control
      one_way: true
    - at: 4.225s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 3.964s
      plane: data
      one_way: true
    - at: 5.639s
      action: link_blackhole
      target: {role: switch, rack: 0, df: true}
      for: 2.143s
      repeat: 4
      every: 1.486s
      direction: both
    - at: 6.279s
      action: impair
      target: {role: reflector, site: 0, count: 2}
      for: 4.202s
      jitter: 3ms
    - at: 10.728s
      action: partition
      target: {role: reflector, count: 1}
      for: 87ms
      from: {role: reflector, index: [1, 5]}
      plane: control
    - at: 10.742s
      action: pause
      target: {role: reflector, count: 2}
      for: 809ms
    - at: 11.585s
      action: impair
      target: {role: reflector, rack: 5, count: 1}
      for: 4.306s
      repeat: 3
      every: 4.466s
      jitter: 32ms
      reorder: 0.05
    - at: 11.647s
      action: full_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 133ms
    - at: 11.676s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 3.699s
      repeat: 2
      every: 9.51s
      disk: corrupt
    - at: 14.605s
      action: partition
      target: {role: any, rack: 4, count: 1}
      for: 849ms
      repeat: 4
      every: 1.869s
      from: {role: reflector}
      plane: control
    - at: 15.263s
      action: drain
      target: {role: switch, rack: 7, count: 1}
      for: 405ms
      repeat: 1
      every: 975ms
    - at: 15.293s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 4.715s
      delay: 20ms
      reorder: 0.05
    - at: 15.441s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 5.385s
    - at: 15.986s
      action: kill
      target: {role: reflector}
      for: 6.78s
      disk: old
