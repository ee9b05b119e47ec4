# An unanswered learning task ended, and its address waited for the next aging pass.
seed: 1435
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 4
    racks: 8
    links_per_rack: [1, 4]
    segments: 64
    vms: 64
    site_affinity: 1
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 1
    import: all
    site_rtt: 150ms
    address_timeout: 1.583s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 2
    cross_site_moves: 0.1
    racing_moves: 1
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 2.832s
      action: pause
      target: {role: reflector, count: 1}
      for: 4.113s
