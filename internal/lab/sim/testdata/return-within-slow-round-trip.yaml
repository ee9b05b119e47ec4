# A VM visited two racks and returned within a round trip of 77 ms, so its number dated from its absence.
seed: 12000005
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [2, 4]
    segments: 25
    vms: 114
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 28}
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.441s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 40
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 374ms
      action: impair
      target: {role: link, count: 12}
      delay: 46ms
      jitter: 35ms
      loss: 0.01
    - at: 503ms
      action: link_down
      target: {role: rack, count: 2}
      for: 608ms
