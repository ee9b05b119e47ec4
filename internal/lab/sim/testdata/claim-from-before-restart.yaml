# A restarted switch timed out an address whose last claim only an absent reflector had.
seed: 30379
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 12
    racks: 18
    links_per_rack: [2, 4]
    segments: 54
    vms: 336
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 84}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 1.027s
    tombstone_retention: 1.816s
    segment_hold_down: 473ms
load:
    duration: 12s
    moves_per_second: 36
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 20
    unicast_pps: 40
    broadcast_pps: 5
faults:
    - at: 1.506s
      action: kill
      target: {role: reflector, rack: 11}
      for: 4.006s
      disk: old
    - at: 1.543s
      action: pause
      target: {role: switch, index: [5, 4]}
      for: 7.885s
    - at: 4.441s
      action: kill
      target: {role: reflector, rack: 6, count: 1}
      for: 387ms
      disk: keep
    - at: 4.444s
      action: pause
      target: {role: switch, rack: 15, df: true}
      for: 3.483s
    - at: 5.514s
      action: kill
      target: {role: any, count: 2}
      for: 52ms
      repeat: 1
      every: 31ms
      disk: corrupt
    - at: 5.544s
      action: kill
      target: {role: any, site: 1}
      for: 6.662s
      disk: keep
    - at: 6.053s
      action: kill
      target: {role: any, rack: 15}
      for: 141ms
      disk: old
