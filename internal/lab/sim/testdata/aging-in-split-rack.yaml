# A partition split a rack's switches and made all of them standby, so none aged its addresses.
seed: 168113
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [1, 2]
    segments: 5
    vms: 36
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 4.066s
    tombstone_retention: 1.29s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 2.155s
      action: partition
      target: {role: switch, index: [3, 1]}
      for: 3.428s
      repeat: 1
      every: 2.47s
      plane: all
