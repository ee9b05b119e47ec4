# After every disk is lost, a route reaches one reflector during a join. The other answers 8 ms later, before it reads the route from the mesh, and the starved switch completes 65 ms after that.
seed: 9000963
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 11
    links_per_rack: [1, 2]
    segments: 18
    vms: 192
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 48}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 2.529s
      action: kill
      target: {role: any, site: 0}
      for: 1.308s
      disk: empty
saturation:
    - at: 1.728s
      for: 2.833s
      run_queue: 10
      max_delay: 30ms
