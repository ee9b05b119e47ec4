# lost_addresses at 6.9956 s: 02:00:00:00:00:d3 in VNI 4 (managed: true): reflector-2 lacks the address in a table that it declared complete, although reflector-1 has a copy
seed: 73022459
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 10
    links_per_rack: [2, 4]
    segments: 42
    vms: 208
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 52}
    import: local
    site_rtt: 40ms
    address_timeout: 4.507s
    tombstone_retention: 10m0s
    segment_hold_down: 707ms
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 1
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 1.016s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      delay: 469ms
    - at: 1.016s
      action: partition
      target: {role: any, site: 0}
      for: 4.234s
      plane: control
    - at: 1.067s
      action: partition
      target: {role: any, site: 0}
      for: 2.63s
      repeat: 3
      every: 2.122s
      plane: all
    - at: 2.91s
      action: kill
      target: {role: reflector, count: 3}
      for: 796ms
      disk: old
