# A switch left the tenant segments of a detached rack, which returned while no reflector ran.
seed: 42563
topology:
    sites: 3
    reflectors_per_site: 3
    switches: 6
    racks: 6
    links_per_rack: [2, 4]
    segments: 30
    vms: 120
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 30}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.673s
    tombstone_retention: 1.945s
    segment_hold_down: 239ms
load:
    duration: 6s
    racing_moves: 0.05
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 241ms
      action: link_blackhole
      target: {role: rack, index: [2]}
      for: 5.932s
      direction: to_rack
    - at: 5.98s
      action: pause
      target: {role: reflector}
      for: 1.95s
