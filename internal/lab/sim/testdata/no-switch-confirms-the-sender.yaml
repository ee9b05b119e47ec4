# With import: on_demand and no reflector, a VM has moved, and the switches that have its record are dead or behind a partition. Its new switch routes for it.
seed: 650200030
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [2, 4]
    segments: 10
    vms: 78
    segment_size_zipf: 0.8
    segments_per_network: [1, 8]
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: on_demand
    lookup_threshold: 1
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 52
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 5
    routed_unicast: 0.5
    cross_network_pps: 5
faults:
    - at: 248ms
      action: pause
      target: {role: reflector, count: 2}
      for: 4.883s
    - at: 326ms
      action: slow_disk
      target: {role: reflector}
      for: 2.165s
      repeat: 1
      every: 2.168s
      delay: 699ms
    - at: 1.145s
      action: partition
      target: {role: any, index: [0]}
      for: 2.5s
      plane: all
    - at: 2.013s
      action: kill
      target: {role: switch, count: 2}
      for: 47ms
      disk: keep
