# A move survived only on the switches that bridged a partition of the mesh, and a restarted switch got the older location.
seed: 801835
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [1, 4]
    segments: 8
    vms: 200
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 2.135s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 30
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 491ms
      action: partition
      target: {role: any, site: 2}
      for: 3.988s
      from: {role: reflector}
      plane: all
    - at: 2.76s
      action: kill
      target: {role: any, rack: 0, count: 1}
      disk: old
    - at: 3.447s
      action: full_disk
      target: {role: reflector, rack: 3}
    - at: 3.579s
      action: kill
      target: {role: any, rack: 3}
      for: 37ms
      repeat: 1
      every: 81ms
      disk: empty
