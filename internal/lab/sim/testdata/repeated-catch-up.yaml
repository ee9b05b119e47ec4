# A reflector mistook a peer's pause for a consequence of its own, and caught up again.
seed: 327
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 8
    links_per_rack: [2, 2]
    segments: 35
    vms: 140
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.483s
    segment_hold_down: 30s
load:
    duration: 6s
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 1.802s
      action: pause
      target: {role: any, index: [1, 0]}
      for: 930ms
    - at: 3.121s
      action: pause
      target: {role: reflector, rack: 2, count: 1}
      for: 3.813s
