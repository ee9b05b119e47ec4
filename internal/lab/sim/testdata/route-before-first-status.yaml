# A switch abandoned its routes although a new session was about to serve it.
seed: 3005080
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [1, 2]
    segments: 7
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 3.69s
    segment_hold_down: 67ms
load:
    duration: 3s
    moves_per_second: 6
    move_zipf: 0.8
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 2.507s
      action: pause
      target: {role: any, site: 0}
    - at: 2.518s
      action: partition
      target: {role: any, index: [1, 2]}
      for: 2.385s
      plane: all
    - at: 2.794s
      action: pause
      target: {role: switch, index: [1]}
      for: 926ms
