# Every reflector lost its table, and served before the restarted switch of a VM's new rack had advertised it.
seed: 5009358
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [1, 4]
    segments: 18
    vms: 126
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 3.11s
    segment_hold_down: 158ms
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 26
    move_zipf: 0.8
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 826ms
      action: partition
      target: {role: switch, index: [0, 1]}
      for: 6.555s
      plane: control
    - at: 1.248s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 5.39s
      delay: 103ms
      jitter: 1ms
    - at: 2.345s
      action: partition
      target: {role: reflector}
      for: 1.045s
      repeat: 2
      every: 585ms
      from: {role: any, rack: 0, count: 1}
      plane: data
      one_way: true
    - at: 2.657s
      action: link_blackhole
      target: {role: link, rack: 4, df: true}
      for: 1.128s
      direction: to_switch
    - at: 3.197s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 2.267s
      from: {role: reflector, rack: 4, count: 1}
      plane: data
    - at: 3.39s
      action: kill
      target: {role: switch, rack: 2}
      for: 3.999s
      disk: old
    - at: 3.519s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 667ms
    - at: 4.74s
      action: kill
      target: {role: reflector, count: 1}
      for: 10ms
      disk: keep
    - at: 5.379s
      action: partition
      target: {role: any, rack: 4, count: 1}
      for: 924ms
      plane: all
    - at: 6.269s
      action: pause
      target: {role: reflector}
      for: 846ms
    - at: 7.013s
      action: kill
      target: {role: any, rack: 4}
      for: 45ms
      disk: corrupt
    - at: 7.822s
      action: impair
      target: {role: reflector, site: 0}
      for: 103ms
      reorder: 0.5
    - at: 7.926s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 2.041s
      moves_per_second: 20
    - at: 8.757s
      action: partition
      target: {role: any, site: 0}
      for: 82ms
      from: {role: any, site: 0}
      plane: control
    - at: 9.225s
      action: drain
      target: {role: switch, rack: 6, count: 1}
      for: 67ms
    - at: 10.295s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 585ms
      repeat: 2
      every: 369ms
      from: {role: reflector, rack: 6}
      plane: all
