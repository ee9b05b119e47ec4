# A withdrawal waited behind bytes that had been sent before the delay ended.
seed: 14003796
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 7
    links_per_rack: [1, 4]
    segments: 16
    vms: 80
    site_affinity: 1
    large_racks: {count: 1, vms: 20}
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    move_zipf: 0.8
    cross_site_moves: 0.1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 63ms
      action: impair
      target: {role: rack, rack: 4, count: 1}
      for: 77ms
      loss: 1
      reorder: 0.5
    - at: 332ms
      action: impair
      target: {role: reflector, site: 0}
      for: 735ms
      delay: 553ms
      reorder: 0.5
    - at: 1.097s
      action: link_down
      target: {role: switch, index: [3]}
      for: 839ms
    - at: 2.568s
      action: partition
      target: {role: reflector, rack: 4}
      for: 1.832s
      plane: data
