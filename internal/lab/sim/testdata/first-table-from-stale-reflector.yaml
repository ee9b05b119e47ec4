# A restarted switch took its table from a stale reflector while a current one was catching up.
seed: 2721
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 13
    links_per_rack: [2, 4]
    segments: 22
    vms: 168
    segment_size_zipf: 1
    site_affinity: 0.5
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 1.479s
    tombstone_retention: 2.429s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 7
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 405ms
      action: partition
      target: {role: reflector, index: [2, 1]}
      for: 1.592s
      from: {role: reflector, rack: 9, count: 1}
      plane: control
    - at: 428ms
      action: kill
      target: {role: any, rack: 2}
      for: 315ms
      disk: keep
    - at: 1.317s
      action: link_down
      target: {role: rack, index: [7]}
      for: 79ms
