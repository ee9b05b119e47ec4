# A partition splits a rack, and the side on which it does not send learns an unmanaged VM late (K50).
seed: 12103011
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [2, 4]
    segments: 14
    vms: 120
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 30}
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.148s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 52
    move_zipf: 0.8
    cross_site_moves: 0.1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 521ms
      action: partition
      target: {role: reflector, rack: 11}
      for: 1.062s
      plane: control
    - at: 665ms
      action: partition
      target: {role: any, index: [3]}
      for: 3s
      plane: all
    - at: 1.128s
      action: drain
      target: {role: switch, rack: 11}
