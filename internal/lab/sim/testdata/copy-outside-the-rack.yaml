# Every disk was lost while the rack's switch was paused, and other switches did not upload their copies.
seed: 22882
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 16
    links_per_rack: [1, 2]
    segments: 21
    vms: 248
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 2.471s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 30
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 381ms
      action: kill
      target: {role: any, index: [0, 1]}
      for: 141ms
      repeat: 3
      every: 139ms
      disk: empty
    - at: 892ms
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 2.834s
    - at: 2.035s
      action: link_blackhole
      target: {role: link, rack: 13}
      for: 1.973s
      direction: to_rack
