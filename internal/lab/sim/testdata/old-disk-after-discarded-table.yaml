# Reflectors that had discarded their tables published no horizon, and merged another old disk.
seed: 62055
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [1, 2]
    segments: 8
    vms: 32
    site_affinity: 1
    unmanaged_vms: 1
    import: all
    site_rtt: 80ms
    address_timeout: 1.406s
    tombstone_retention: 1.343s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.107s
      action: partition
      target: {role: any, site: 0}
      for: 628ms
      from: {role: reflector, rack: 0, count: 1}
      plane: control
    - at: 1.151s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 575ms
    - at: 5.275s
      action: slow_disk
      target: {role: reflector}
      for: 1.502s
      delay: 409ms
    - at: 5.276s
      action: kill
      target: {role: reflector}
      for: 16ms
      disk: old
    - at: 5.488s
      action: link_down
      target: {role: link, rack: 0, count: 1}
    - at: 5.823s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 1.616s
      direction: to_rack
    - at: 5.98s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      disk: old
