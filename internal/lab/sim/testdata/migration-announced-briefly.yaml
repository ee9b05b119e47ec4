# A migration was announced again for only 50 ms, before a partition was detected.
seed: 2777
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 7
    racks: 5
    links_per_rack: [2, 2]
    segments: 26
    vms: 105
    segment_size_zipf: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 1.589s
      action: link_down
      target: {role: rack, rack: 2}
      for: 2.204s
    - at: 3.797s
      action: partition
      target: {role: any, index: [1, 5]}
      for: 2.095s
      repeat: 1
      every: 1.128s
      plane: control
