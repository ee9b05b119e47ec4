# A reflector read a BFD packet late, so its token outlasted 500 ms of isolation.
seed: 1001539
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [2, 4]
    segments: 8
    vms: 32
    site_affinity: 0.5
    large_racks: {count: 1, vms: 8}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 3.334s
    tombstone_retention: 3.469s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 24
    move_zipf: 1.2
    racing_moves: 0.05
    churn_per_second: 24
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 585ms
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 960ms
    - at: 3.043s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 2.382s
      from: {role: switch, count: 1}
      plane: control
    - at: 3.698s
      action: impair
      target: {role: switch, index: [1, 2]}
      for: 507ms
      delay: 2ms
      loss: 1
    - at: 3.956s
      action: link_blackhole
      target: {role: link, rack: 2, df: true}
      for: 29ms
      direction: to_switch
    - at: 4.946s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 1.756s
      repeat: 1
      every: 3.353s
      moves_per_second: 20
saturation:
    - at: 2.827s
      for: 1.554s
      run_queue: 40
      max_delay: 40ms
      max_inputs: 32
      max_mesh_lag: 3s
