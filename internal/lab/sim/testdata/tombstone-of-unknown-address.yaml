# Reflectors with old disks accepted a route that a surviving switch knew to be withdrawn.
seed: 2534
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 4]
    segments: 2
    vms: 52
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.021s
    tombstone_retention: 10m0s
    segment_hold_down: 1.473s
load:
    duration: 5s
    moves_per_second: 6
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 1.436s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
    - at: 4.747s
      action: kill
      target: {role: any, index: [0, 1]}
      for: 2.225s
      disk: old
