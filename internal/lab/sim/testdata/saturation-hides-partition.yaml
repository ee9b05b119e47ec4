# A long run queue postponed the suspension past the heal, and the reflector accepted a route that had waited.
seed: 164
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [1, 4]
    segments: 24
    vms: 96
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 24}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 99ms
load:
    duration: 3s
    moves_per_second: 28
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 1.486s
      action: partition
      target: {role: reflector}
      for: 770ms
      plane: control
saturation:
    - at: 1.131s
      for: 894ms
      run_queue: 20
      max_delay: 200ms
