# A deletion of a collected address awaited its join, and the switch left the tenant segment before each retry.
seed: 71000316
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 7
    links_per_rack: [2, 4]
    segments: 15
    vms: 60
    site_affinity: 0.8
    large_racks: {count: 1, vms: 15}
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.086s
    segment_hold_down: 40ms
    recovery_timeout: 3s
load:
    duration: 3s
    moves_per_second: 6
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 2.352s
      action: impair
      target: {role: link, site: 1}
      for: 2.245s
      jitter: 99ms
      loss: 0.5
      reorder: 0.05
