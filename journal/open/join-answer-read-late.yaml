# After every disk is lost, a route reaches the reflector 31 ms after it has answered a join. The starved switch reads that answer 167 ms late, and completes without the route.
seed: 9005799
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 14
    links_per_rack: [2, 2]
    segments: 20
    vms: 161
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 27ms
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 1.802s
      action: kill
      target: {role: any, site: 0}
      for: 1.361s
      disk: empty
saturation:
    - at: 2.773s
      for: 2.247s
      run_queue: 20
      max_delay: 60ms
