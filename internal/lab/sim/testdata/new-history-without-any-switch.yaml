# Reflectors with empty disks reached no switch and started a new history, so each returning switch withheld the addresses of a rack without a link.
seed: 34000305
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 8
    links_per_rack: [1, 2]
    segments: 11
    vms: 132
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 33}
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.554s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 29s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 17.808s
      action: link_blackhole
      target: {role: rack, index: [1]}
      for: 7.184s
      repeat: 3
      every: 4.807s
      direction: both
    - at: 22.832s
      action: kill
      target: {role: reflector}
      for: 5.698s
      repeat: 1
      every: 12.966s
      disk: empty
    - at: 27.591s
      action: partition
      target: {role: any, site: 0}
      for: 1.451s
      plane: all
    - at: 28.799s
      action: pause
      target: {role: switch, site: 0}
      for: 3.735s
