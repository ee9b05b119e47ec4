# A reflector that had discarded its table served at once, because it had skipped its sources before.
seed: 1006074
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 29
    vms: 256
    site_affinity: 1
    large_racks: {count: 1, vms: 64}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.866s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 1.765s
      action: kill
      target: {role: reflector, rack: 4}
      for: 963ms
      disk: old
    - at: 2.754s
      action: partition
      target: {role: reflector, rack: 4}
      for: 3.637s
      repeat: 1
      every: 4.945s
      plane: control
      one_way: true
