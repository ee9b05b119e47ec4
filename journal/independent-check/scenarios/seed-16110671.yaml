seed: 16110671
topology:
    sites: 6
    reflectors_per_site: 1
    switches: 24
    racks: 24
    links_per_rack: [1, 4]
    segments: 30
    vms: 100
    segment_size_zipf: 1.5
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: all
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 25s
    move_zipf: 1.5
    churn_per_second: 3
    unicast_pps: 50
    broadcast_pps: 10
faults:
    - at: 1.097s
      action: link_down
      target: {role: link, index: [0]}
      for: 300ms
    - at: 2.097s
      action: impair
      target: {role: any}
      for: 3s
      delay: 100ms
      jitter: 5ms
      loss: 0.05
      reorder: 0.1
