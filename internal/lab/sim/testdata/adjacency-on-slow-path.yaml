# A reflector behind a long delay kept a failed switch in use.
seed: 158074
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 4
    racks: 5
    links_per_rack: [1, 2]
    segments: 9
    vms: 36
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 12ms
load:
    duration: 5s
    moves_per_second: 21
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 670ms
      action: link_blackhole
      target: {role: rack, rack: 0}
      direction: both
    - at: 782ms
      action: impair
      target: {role: reflector, rack: 4}
      for: 705ms
      delay: 487ms
      jitter: 113ms
      reorder: 0.05
