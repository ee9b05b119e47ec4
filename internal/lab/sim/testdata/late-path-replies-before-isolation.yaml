# A switch that had just been cut off dropped frames for a next hop whose path replies came too late.
seed: 1005450
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 7
    racks: 7
    links_per_rack: [1, 2]
    segments: 13
    vms: 126
    site_affinity: 0.5
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 14
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 719ms
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 2.5s
      delay: 411ms
      jitter: 4ms
      loss: 0.05
      reorder: 0.5
    - at: 2.682s
      action: partition
      target: {role: any, count: 2}
      for: 1.733s
      plane: control
