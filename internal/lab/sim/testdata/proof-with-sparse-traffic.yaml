# Sparse broadcasts kept a dead switch that no reflector heard in use.
seed: 3010562
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 5
    racks: 6
    links_per_rack: [1, 2]
    segments: 3
    vms: 55
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 2.093s
    tombstone_retention: 10m0s
    segment_hold_down: 79ms
load:
    duration: 5s
    moves_per_second: 24
    move_zipf: 1.2
    cross_site_moves: 0.5
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 51ms
      action: pause
      target: {role: reflector, count: 1}
      for: 657ms
    - at: 336ms
      action: partition
      target: {role: any, site: 0}
      plane: control
    - at: 816ms
      action: kill
      target: {role: switch, site: 1}
      for: 25ms
      disk: corrupt
    - at: 2.729s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 878ms
    - at: 2.739s
      action: link_down
      target: {role: link, count: 1}
      for: 1.169s
    - at: 3.61s
      action: pause
      target: {role: any, count: 1}
      for: 462ms
    - at: 4.081s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 2.116s
      repeat: 1
      every: 2.396s
      disk: corrupt
