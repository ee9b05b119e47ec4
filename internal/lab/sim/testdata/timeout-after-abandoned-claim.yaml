# A lease ended without a failed session, and a timeout then withdrew the lower of two numbers of one stay.
seed: 3003269
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 7
    links_per_rack: [2, 4]
    segments: 21
    vms: 85
    segment_size_zipf: 1
    unmanaged_vms: 1
    import: local
    address_timeout: 2.511s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 96
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 24
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 2.445s
      action: pause
      target: {role: any, count: 1}
      for: 1.813s
    - at: 3.119s
      action: kill
      target: {role: reflector, index: [1, 3]}
      disk: keep
    - at: 3.421s
      action: pause
      target: {role: any, rack: 6, count: 1}
      for: 15ms
    - at: 3.702s
      action: partition
      target: {role: any, count: 2}
      for: 2.846s
      plane: all
      one_way: true
saturation:
    - at: 1.22s
      for: 2.999s
      run_queue: 20
      max_delay: 200ms
      max_inputs: 32
