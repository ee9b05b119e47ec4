# Aging counted from a probe whose reply was lost, and withdrew an address before its timeout.
seed: 2159
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [1, 2]
    segments: 21
    vms: 144
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 3.579s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 2.746s
      action: kill
      target: {role: any, index: [2, 3]}
      for: 5.526s
      disk: corrupt
    - at: 2.746s
      action: partition
      target: {role: switch, count: 2}
      for: 585ms
      repeat: 2
      every: 1.27s
      from: {role: switch, index: [1, 5]}
      plane: data
    - at: 2.795s
      action: full_disk
      target: {role: reflector, rack: 8}
      for: 422ms
