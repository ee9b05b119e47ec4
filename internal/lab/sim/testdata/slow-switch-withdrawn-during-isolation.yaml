# A cut-off switch dropped frames for a slow switch that a sibling's notice had withdrawn.
seed: 1000547
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 5
    racks: 8
    links_per_rack: [1, 2]
    segments: 12
    vms: 50
    segment_size_zipf: 1
    site_affinity: 0.8
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 71ms
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.1
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 1.785s
      action: partition
      target: {role: reflector}
      for: 1.022s
      repeat: 2
      every: 626ms
      plane: all
    - at: 1.868s
      action: impair
      target: {role: switch, rack: 2}
      for: 1.083s
      delay: 531ms
      loss: 0.05
