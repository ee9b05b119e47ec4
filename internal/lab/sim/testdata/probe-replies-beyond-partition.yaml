# Single probes were retried while the LAG hashed their replies to a sibling beyond a partition.
seed: 135620
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 10
    links_per_rack: [2, 4]
    segments: 21
    vms: 85
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 2.052s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 24
    move_zipf: 1.2
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 983ms
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 1.89s
    - at: 2.572s
      action: partition
      target: {role: any, count: 2}
      for: 1.683s
      plane: all
