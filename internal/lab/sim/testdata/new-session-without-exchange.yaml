# A switch that was cut off applied the stream of a session whose BFD never came up.
seed: 1000247
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [1, 4]
    segments: 13
    vms: 90
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 450ms
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 104
    racing_moves: 0.3
    churn_per_second: 32
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 809ms
      action: partition
      target: {role: any, site: 1}
      plane: control
    - at: 1.062s
      action: partition
      target: {role: any, site: 0}
      for: 1.528s
      repeat: 1
      every: 4.212s
      from: {role: any, rack: 0, count: 1}
      plane: data
      one_way: true
    - at: 1.112s
      action: impair
      target: {role: reflector}
      for: 4.351s
      repeat: 2
      every: 2.186s
      delay: 96ms
      loss: 0.2
    - at: 1.395s
      action: partition
      target: {role: any, site: 1}
      for: 2.455s
      from: {role: any, rack: 2}
      plane: control
      one_way: true
    - at: 3.968s
      action: partition
      target: {role: any, site: 0}
      plane: control
    - at: 4.562s
      action: impair
      target: {role: switch, count: 1}
      for: 1.203s
      delay: 301ms
      loss: 1
saturation:
    - at: 1.495s
      for: 4.324s
      run_queue: 20
      max_delay: 60ms
      max_inputs: 32
    - at: 0s
      run_queue: 6
