# A rack stays on a slow switch, although only its other switch reaches the destination (K52).
seed: 16016846
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 6
    links_per_rack: [2, 4]
    segments: 7
    vms: 216
    site_affinity: 0.8
    large_racks: {count: 1, vms: 54}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.029s
    segment_hold_down: 10ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 60
    move_zipf: 1.2
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 58ms
      action: partition
      target: {role: any, index: [1, 3, 2, 5, 0]}
      for: 2.5s
      plane: all
    - at: 1.015s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 274ms
    - at: 1.475s
      action: impair
      target: {role: any, index: [3, 2]}
      for: 2.054s
      delay: 11ms
      jitter: 137ms
      loss: 0.05
      reorder: 0.05
