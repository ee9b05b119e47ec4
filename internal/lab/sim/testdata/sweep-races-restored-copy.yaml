seed: 11700192
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [2, 4]
    segments: 10
    vms: 40
    site_affinity: 0.5
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.171s
    segment_hold_down: 30s
load:
    duration: 12s
    moves_per_second: 42
    move_zipf: 0.8
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 654ms
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 6.069s
      delay: 1.953s
    - at: 855ms
      action: partition
      target: {role: switch, index: [0, 2, 1]}
      for: 6s
      plane: all
      one_way: true
    - at: 4.308s
      action: partition
      target: {role: reflector}
      for: 864ms
      from: {role: switch, index: [2, 0]}
      plane: data
    - at: 6.546s
      action: kill
      target: {role: reflector}
      for: 1.443s
      repeat: 2
      every: 2.782s
      disk: corrupt
    - at: 6.546s
      action: partition
      target: {role: switch, count: 1}
      for: 1.548s
      from: {role: any, rack: 0}
      plane: all
      one_way: true
    - at: 9.246s
      action: link_blackhole
      target: {role: link, rack: 4, index: [0]}
      for: 8.664s
      direction: to_rack
