# A starting reflector set its clock back to the lower bound of a distant switch.
seed: 2502071
topology:
    sites: 7
    reflectors_per_site: 2
    switches: 7
    racks: 28
    links_per_rack: [1, 1]
    segments: 18
    vms: 105
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 26}
    unmanaged_vms: 1
    import: all
    site_rtt: 150ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 112
    move_zipf: 0.8
    cross_site_moves: 1
    racing_moves: 0.05
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 2.073s
      action: impair
      target: {role: reflector}
      for: 2.766s
      delay: 471ms
    - at: 2.594s
      action: kill
      target: {role: reflector}
      for: 732ms
      disk: keep
