# A rack announced a VM only to the half of its switches that had no reflector.
seed: 2738
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [2, 4]
    segments: 11
    vms: 44
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 11}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 4.913s
    tombstone_retention: 2.305s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 6
    cross_site_moves: 0.1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 4.104s
      action: partition
      target: {role: switch, count: 2}
      for: 4.205s
      plane: all
