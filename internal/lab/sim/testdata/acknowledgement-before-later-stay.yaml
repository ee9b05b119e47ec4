# The acknowledgement of one stay was reported for a later one, which no disk had.
seed: 1008103
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 7
    links_per_rack: [1, 4]
    segments: 25
    vms: 168
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 1.062s
    tombstone_retention: 1.603s
    segment_hold_down: 1.897s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 28
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 16
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 1.827s
      action: kill
      target: {role: any}
      for: 2.871s
      repeat: 3
      every: 1.861s
      disk: keep
