# A session whose BFD had not come up stayed open for 2 s, and delivered a route from a cut-off switch.
seed: 1049
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 10
    links_per_rack: [2, 2]
    segments: 10
    vms: 240
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: all
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 8
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 2.046s
      action: pause
      target: {role: reflector, count: 2}
      for: 713ms
    - at: 2.775s
      action: partition
      target: {role: reflector}
      plane: control
