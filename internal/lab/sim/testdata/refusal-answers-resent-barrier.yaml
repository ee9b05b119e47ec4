# A resent batch's Barrier took the refusal of a later route, whose own Barrier was then acknowledged.
seed: 1024794
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [1, 4]
    segments: 10
    vms: 40
    segment_size_zipf: 1
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 24ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 3.548s
      action: pause
      target: {role: any, index: [1, 0]}
      for: 510ms
    - at: 4.81s
      action: partition
      target: {role: any, count: 2}
      for: 2.41s
      from: {role: reflector, site: 0, count: 1}
      plane: all
      one_way: true
