# A hot VM returned to a rack while the mesh lagged, and the answer confirmed a number from its absence.
seed: 22071
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 5
    links_per_rack: [2, 2]
    segments: 11
    vms: 44
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 1.476s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 504ms
      action: slow_disk
      target: {role: reflector, rack: 3, count: 1}
      for: 88ms
      delay: 93ms
    - at: 4.671s
      action: impair
      target: {role: reflector, count: 2}
      for: 2.173s
      delay: 227ms
      jitter: 1ms
    - at: 4.714s
      action: link_blackhole
      target: {role: rack, count: 1}
      direction: to_rack
    - at: 5.546s
      action: partition
      target: {role: switch, index: [3, 2]}
      for: 16ms
      plane: control
saturation:
    - at: 2.986s
      for: 1.588s
      run_queue: 20
      max_delay: 20ms
      max_mesh_lag: 1s
    - at: 701ms
      for: 3.589s
      run_queue: 40
      max_delay: 40ms
      max_inputs: 8
      max_mesh_lag: 1s
