# During a partition each RARP invalidated the probe, and a relayed answer dated no number.
seed: 12000003
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 2]
    segments: 10
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 3.178s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 40
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 547ms
      action: impair
      target: {role: link, count: 7}
      delay: 83ms
      jitter: 34ms
      loss: 0.05
    - at: 166ms
      action: partition
      target: {role: any, site: 0}
      plane: all
