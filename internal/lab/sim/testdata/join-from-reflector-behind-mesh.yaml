# A reflector with unread mesh input answered a join without an address that the switch had held.
seed: 551
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 7
    racks: 7
    links_per_rack: [2, 2]
    segments: 24
    vms: 98
    segment_size_zipf: 1
    site_affinity: 0.5
    unmanaged_vms: 1
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 1.864s
load:
    duration: 6s
    moves_per_second: 112
    cross_site_moves: 0.1
    churn_per_second: 32
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 1.839s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 298ms
      moves_per_second: 20
    - at: 2.944s
      action: kill
      target: {role: switch, site: 1, count: 2}
      for: 43ms
      repeat: 3
      every: 41ms
      disk: keep
saturation:
    - at: 2.186s
      for: 1.712s
      run_queue: 6
    - at: 1.106s
      for: 1.828s
      run_queue: 4
      max_mesh_lag: 3s
