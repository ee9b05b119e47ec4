# An unacknowledged route was resent after its VM's tombstone had been collected.
seed: 6004763
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 3
    links_per_rack: [2, 4]
    segments: 11
    vms: 80
    segment_size_zipf: 1
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.287s
    segment_hold_down: 2.249s
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 866ms
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.176s
      plane: control
      one_way: true
    - at: 1.341s
      action: impair
      target: {role: link, site: 1, count: 1}
      for: 3.3s
      repeat: 3
      every: 5.277s
      jitter: 7ms
      loss: 0.2
      reorder: 0.05
    - at: 1.342s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 1.473s
      direction: to_rack
    - at: 2.044s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 1.242s
    - at: 2.797s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 2.585s
    - at: 3.605s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 61ms
      from: {role: reflector, rack: 1, count: 1}
      plane: data
    - at: 3.666s
      action: kill
      target: {role: any, rack: 2}
      for: 193ms
      disk: old
    - at: 3.981s
      action: pause
      target: {role: switch, index: [0, 1]}
      for: 7.177s
    - at: 4.641s
      action: link_blackhole
      target: {role: switch, rack: 1, count: 1}
      for: 1.307s
      repeat: 3
      every: 2.002s
      direction: to_switch
    - at: 5.072s
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 755ms
    - at: 5.081s
      action: pause
      target: {role: any, rack: 1}
      for: 2.063s
    - at: 5.244s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 586ms
    - at: 5.582s
      action: kill
      target: {role: switch, index: [0, 2]}
      for: 3.579s
      disk: keep
    - at: 5.589s
      action: kill
      target: {role: switch, site: 0, count: 2}
      for: 519ms
      disk: corrupt
    - at: 6.062s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 73ms
    - at: 7.293s
      action: kill
      target: {role: reflector, site: 0}
      for: 1.378s
      repeat: 1
      every: 3.665s
      disk: corrupt
    - at: 7.427s
      action: partition
      target: {role: reflector}
      for: 1.583s
      plane: all
      one_way: true
    - at: 8.415s
      action: kill
      target: {role: any, count: 1}
      for: 81ms
      disk: old
    - at: 9.047s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 7.513s
      offset: 3.851s
    - at: 9.685s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 522ms
      disk: empty
    - at: 9.965s
      action: link_blackhole
      target: {role: switch, rack: 2, count: 1}
      for: 3.84s
      repeat: 2
      every: 1.982s
      direction: to_switch
    - at: 10.295s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 2.424s
