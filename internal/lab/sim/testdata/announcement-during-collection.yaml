# A rack returned while its timeouts were being collected, and the nodes that still held them ignored its routes.
seed: 129223
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [2, 2]
    segments: 35
    vms: 144
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.404s
    tombstone_retention: 1.861s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 4.775s
      action: impair
      target: {role: rack, count: 1}
      for: 5.645s
      delay: 239ms
      jitter: 19ms
      loss: 1
      reorder: 0.5
