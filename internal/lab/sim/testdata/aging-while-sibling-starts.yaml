# A switch without a table reported its working link as down, and a sibling timed out the rack's addresses.
seed: 1030442
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 6
    links_per_rack: [2, 2]
    segments: 8
    vms: 52
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.025s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.5
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 402ms
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 1.855s
      repeat: 1
      every: 1.284s
      disk: keep
    - at: 700ms
      action: kill
      target: {role: any, index: [2]}
      for: 38ms
      disk: old
    - at: 1.744s
      action: kill
      target: {role: reflector, index: [2, 4]}
      for: 3.928s
      disk: keep
    - at: 2.898s
      action: link_down
      target: {role: link, count: 2}
      for: 2.789s
