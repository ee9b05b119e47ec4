# A route was acknowledged before the partition was detected, so it was not relayed to the sibling.
seed: 972
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 16
    links_per_rack: [1, 2]
    segments: 6
    vms: 176
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 44}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.353s
    tombstone_retention: 10m0s
    segment_hold_down: 23ms
load:
    duration: 3s
    moves_per_second: 60
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 271ms
      action: partition
      target: {role: any, index: [5, 3, 0, 4]}
      for: 1.5s
      plane: control
    - at: 1.332s
      action: drain
      target: {role: switch, rack: 12, count: 1}
      for: 2.691s
