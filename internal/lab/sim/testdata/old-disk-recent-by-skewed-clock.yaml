# A reflector with a wall clock 15 s behind took an old disk as recently verified, and kept that after its clock had stepped forward. The floor then passed the one that paused switches knew.
seed: 9003059
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [1, 4]
    segments: 7
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 1.087s
    tombstone_retention: 1.243s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 9s
    move_zipf: 1.2
    cross_site_moves: 0.5
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.485s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 505ms
    - at: 1.689s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 4.502s
      plane: data
      one_way: true
    - at: 2.197s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 1.804s
      disk: keep
    - at: 2.43s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 2.97s
    - at: 2.716s
      action: partition
      target: {role: any, count: 2}
      for: 790ms
      from: {role: switch, rack: 4, df: true}
      plane: control
    - at: 3.477s
      action: link_blackhole
      target: {role: switch, rack: 3, count: 1}
      direction: to_rack
    - at: 4.583s
      action: link_down
      target: {role: rack, count: 1}
      for: 4.154s
    - at: 4.626s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 9s
      disk: corrupt
    - at: 5.091s
      action: kill
      target: {role: reflector, rack: 3, count: 1}
      for: 448ms
      disk: keep
    - at: 6.067s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 381ms
      repeat: 2
      every: 430ms
      disk: empty
    - at: 6.425s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 2.47s
      direction: to_rack
    - at: 7.723s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 558ms
      disk: old
    - at: 8.081s
      action: pause
      target: {role: switch, site: 0}
      for: 5.283s
      repeat: 1
      every: 3.448s
    - at: 8.217s
      action: clock_skew
      target: {role: reflector}
      offset: -15.531s
    - at: 8.218s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 25ms
      disk: corrupt
