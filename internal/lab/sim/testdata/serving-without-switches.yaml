# Two empty reflectors that reached only each other served, and answered a join as soon as the partition healed.
seed: 3
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 11
    links_per_rack: [1, 4]
    segments: 33
    vms: 132
    site_affinity: 0.5
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 4.477s
    tombstone_retention: 1s
    segment_hold_down: 232ms
load:
    duration: 5s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.779s
      action: kill
      target: {role: reflector}
      for: 714ms
      disk: empty
    - at: 2.511s
      action: partition
      target: {role: reflector, count: 2}
      for: 2.43s
      plane: all
