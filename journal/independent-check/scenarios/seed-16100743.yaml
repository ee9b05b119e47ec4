seed: 16100743
topology:
    sites: 4
    reflectors_per_site: 2
    switches: 12
    racks: 12
    links_per_rack: [2, 4]
    segments: 1
    vms: 400
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 100}
    unmanaged_vms: 1
    import: all
    site_rtt: 100ms
    address_timeout: 3s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 25s
    move_zipf: 1.5
    racing_moves: 0.5
    broadcast_pps: 2
faults:
    - at: 2.656s
      action: partition
      target: {role: any}
      for: 8s
      from: {role: any, site: 0}
      plane: control
      one_way: true
    - at: 2.906s
      action: pause
      target: {role: any, count: 3}
