seed: 16121223
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 12
    racks: 24
    links_per_rack: [2, 4]
    segments: 90
    vms: 1500
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 6s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 25s
    moves_per_second: 15
    move_zipf: 0.8
    racing_moves: 0.5
    unicast_pps: 50
    broadcast_pps: 10
faults:
    - at: 4.844s
      action: partition
      target: {role: any, index: [2, 1]}
      plane: control
      one_way: true
    - at: 4.894s
      action: kill
      target: {role: any}
      for: 2s
      disk: old
