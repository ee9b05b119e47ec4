# A one-way partition began before a new session's BFD was up, and its routes arrived after the heal.
seed: 2302442
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 9
    links_per_rack: [1, 2]
    segments: 7
    vms: 75
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 18}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 3.475s
    segment_hold_down: 17ms
load:
    duration: 5s
    moves_per_second: 48
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 277ms
      action: partition
      target: {role: switch, count: 1}
      for: 504ms
      repeat: 3
      every: 539ms
      plane: control
      one_way: true
