# A peer begins to serve after a starting reflector has pulled from it.
seed: 17032306
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 8
    links_per_rack: [1, 4]
    segments: 21
    vms: 84
    segment_size_zipf: 1
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 35ms
load:
    duration: 5s
    moves_per_second: 7
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.441s
      action: partition
      target: {role: switch, rack: 5, df: true}
      for: 2.212s
      plane: all
    - at: 1.445s
      action: kill
      target: {role: any, site: 2}
      disk: empty
    - at: 4.225s
      action: pause
      target: {role: reflector, count: 1}
    - at: 4.241s
      action: kill
      target: {role: any, site: 0}
      for: 723ms
      disk: empty
