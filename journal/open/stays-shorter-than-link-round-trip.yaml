# An unmanaged VM is not learned while each stay is shorter than the round trip of the rack's links (K60).
seed: 256
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [2, 2]
    segments: 19
    vms: 78
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 1.355s
    tombstone_retention: 3s
    segment_hold_down: 108ms
    recovery_timeout: 3s
load:
    duration: 3s
    moves_per_second: 40
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.05
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 328ms
      action: impair
      target: {role: link}
      delay: 121ms
      loss: 0.05
    - at: 383ms
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 263ms
      direction: both
