# A rack left an isolated switch for a link that had not been measured, and was slow.
seed: 138828
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 6
    links_per_rack: [2, 4]
    segments: 22
    vms: 108
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 27}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    move_zipf: 0.8
    racing_moves: 0.3
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.422s
      action: impair
      target: {role: switch, index: [1, 3]}
      for: 2.87s
      repeat: 1
      every: 4.918s
      delay: 502ms
    - at: 1.771s
      action: partition
      target: {role: switch, site: 0}
      plane: all
    - at: 1.863s
      action: pause
      target: {role: switch, index: [1]}
      for: 1.619s
      repeat: 1
      every: 1.31s
