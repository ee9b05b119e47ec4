# A table becomes on demand and drops a record. Every reflector then has an old disk, and a lookup returned an older location.
seed: 640300263
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 4
    racks: 3
    links_per_rack: [2, 2]
    segments: 8
    vms: 32
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 8}
    unmanaged_vms: 0.5
    import: on_demand
    lookup_threshold: 4
    site_rtt: 20ms
    address_timeout: 4.804s
    tombstone_retention: 10m0s
    segment_hold_down: 57ms
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 21
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 8
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 441ms
      action: partition
      target: {role: switch, index: [2]}
      for: 19ms
      plane: all
    - at: 1.247s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      for: 2.398s
      delay: 134ms
      reorder: 0.05
    - at: 2.92s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 1.885s
      delay: 296ms
      jitter: 46ms
      loss: 0.5
    - at: 3.638s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 488ms
    - at: 4.081s
      action: pause
      target: {role: switch, rack: 2}
      for: 5.373s
      repeat: 3
      every: 12.13s
    - at: 5.344s
      action: kill
      target: {role: reflector}
      disk: old
    - at: 5.409s
      action: partition
      target: {role: any, index: [1]}
      for: 5.06s
      repeat: 3
      every: 3.958s
      from: {role: switch, count: 2}
      plane: control
      one_way: true
