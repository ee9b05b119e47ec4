# A switch left a tenant segment during a partition, and joined it again from a stale reflector.
seed: 574
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 4]
    segments: 8
    vms: 32
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 434ms
load:
    duration: 5s
    move_zipf: 1.2
    cross_site_moves: 0.1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 574ms
      action: partition
      target: {role: reflector, site: 1, count: 2}
      plane: all
    - at: 888ms
      action: evacuate
      target: {role: rack, rack: 3}
      for: 192ms
      repeat: 1
      every: 404ms
      moves_per_second: 200
