# A partition heals for 6 ms, with a round trip of 20 ms, and a recovering reflector skips the far side 0.5 s later. Unavoidable: see "A brief heal".
seed: 9009730
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 9
    links_per_rack: [2, 2]
    segments: 22
    vms: 95
    large_racks: {count: 1, vms: 23}
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.487s
    segment_hold_down: 449ms
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 562ms
      action: partition
      target: {role: any, site: 1}
      for: 4.557s
      plane: all
    - at: 2.233s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 119ms
      repeat: 1
      every: 174ms
      disk: corrupt
    - at: 5.125s
      action: partition
      target: {role: reflector, rack: 2}
      for: 1.073s
      plane: all
