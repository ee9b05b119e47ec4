seed: 16130728
topology:
    sites: 4
    reflectors_per_site: 1
    switches: 16
    racks: 8
    links_per_rack: [2, 4]
    segments: 30
    vms: 1500
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 375}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 60ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 8s
    move_zipf: 0.8
    racing_moves: 0.5
    broadcast_pps: 10
faults:
    - at: 1.785s
      action: partition
      target: {role: any, site: 1, count: 1}
      for: 5s
      plane: all
    - at: 1.985s
      action: pause
      target: {role: reflector, site: 0}
      for: 3s
    - at: 2.985s
      action: link_down
      target: {role: link, index: [0]}
      for: 8s
