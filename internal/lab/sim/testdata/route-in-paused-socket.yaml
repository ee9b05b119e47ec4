# A resumed reflector accepted a route that a cut-off switch had sent during the pause.
seed: 50177
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [1, 2]
    segments: 13
    vms: 52
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 2.269s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.933s
      action: pause
      target: {role: reflector}
      for: 676ms
    - at: 1.984s
      action: partition
      target: {role: switch, index: [3, 1]}
      for: 612ms
      plane: all
      one_way: true
