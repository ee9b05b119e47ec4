# A swept record returned unchanged, and the cache of applied changes dropped it.
seed: 170799
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 8
    links_per_rack: [1, 2]
    segments: 42
    vms: 256
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 64}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 1.84s
    tombstone_retention: 1.124s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 1.2
    racing_moves: 0.3
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 1.733s
      action: pause
      target: {role: switch, site: 1, count: 1}
      for: 4.624s
      repeat: 1
      every: 4.361s
    - at: 2.467s
      action: kill
      target: {role: switch, index: [0]}
      disk: corrupt
    - at: 5.978s
      action: kill
      target: {role: reflector}
      disk: old
