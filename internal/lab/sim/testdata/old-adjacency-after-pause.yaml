# A resumed reflector's record from before its pause made a failed switch reachable again.
seed: 101434
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [1, 4]
    segments: 21
    vms: 84
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 21}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.303s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.404s
      action: kill
      target: {role: switch, count: 2}
      for: 930ms
      disk: corrupt
    - at: 1.409s
      action: partition
      target: {role: reflector, site: 2, count: 1}
      for: 653ms
      from: {role: switch, count: 2}
      plane: control
    - at: 1.815s
      action: pause
      target: {role: reflector, count: 2}
      for: 3.056s
    - at: 4.132s
      action: pause
      target: {role: switch, site: 2, count: 1}
      for: 4.046s
    - at: 4.531s
      action: impair
      target: {role: reflector, index: [1]}
      for: 832ms
      delay: 94ms
      loss: 0.5
      reorder: 0.5
