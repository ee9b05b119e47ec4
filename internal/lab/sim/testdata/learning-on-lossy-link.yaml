# Learning ended when a lossy link flapped, so a VM was never advertised.
seed: 1647
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 6
    links_per_rack: [2, 2]
    segments: 23
    vms: 95
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 23}
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 2.624s
    tombstone_retention: 10m0s
    segment_hold_down: 150ms
load:
    duration: 6s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 1.547s
      action: kill
      target: {role: reflector}
      for: 1.316s
      disk: old
    - at: 1.649s
      action: link_down
      target: {role: switch, count: 2}
      for: 511ms
    - at: 4.359s
      action: impair
      target: {role: link, site: 0}
      for: 1.764s
      delay: 17ms
      jitter: 119ms
      loss: 0.5
    - at: 5.705s
      action: link_blackhole
      target: {role: link, count: 1}
      direction: both
    - at: 5.71s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 809ms
      disk: keep
    - at: 5.729s
      action: link_blackhole
      target: {role: link, rack: 3, df: true}
      for: 72ms
      direction: both
