# With import: on_demand, a cut-off switch lacks the record of a VM that has moved in since, and must route its packets.
seed: 7700087
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 8
    links_per_rack: [2, 4]
    segments: 21
    vms: 84
    segment_size_zipf: 0.8
    segments_per_network: [8, 8]
    unmanaged_vms: 0.5
    import: on_demand
    lookup_threshold: 1
    site_rtt: 20ms
    address_timeout: 1.085s
    tombstone_retention: 4.16s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 14
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
    routed_unicast: 1
faults:
    - at: 483ms
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 5.525s
      repeat: 1
      every: 5.073s
