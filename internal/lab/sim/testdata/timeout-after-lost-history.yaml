# After the reflectors had lost their tables, a timeout withdrew a lower number of a stay than an absent switch held.
seed: 5000056
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 21
    vms: 84
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 21}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 2s
    tombstone_retention: 1.055s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 12s
    moves_per_second: 52
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 480ms
      action: impair
      target: {role: link, site: 0, count: 1}
      for: 627ms
      repeat: 1
      every: 1.719s
      jitter: 16ms
    - at: 1.179s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 5.711s
    - at: 2.5s
      action: partition
      target: {role: switch, index: [0, 2, 5]}
      for: 6s
      plane: all
    - at: 3.232s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 3.415s
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 3.525s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 2.968s
      repeat: 3
      every: 2.569s
      disk: corrupt
    - at: 6.711s
      action: partition
      target: {role: any, index: [1, 0]}
      for: 7.35s
      repeat: 2
      every: 4.549s
      plane: all
    - at: 8.676s
      action: kill
      target: {role: switch, index: [0]}
      disk: empty
