# A switch that was cut off together with a reflector had no witness, so its links stayed active.
seed: 418
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 13
    links_per_rack: [1, 4]
    segments: 23
    vms: 168
    site_affinity: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 854ms
      action: pause
      target: {role: reflector, count: 1}
      for: 530ms
      repeat: 2
      every: 1.362s
    - at: 2.039s
      action: kill
      target: {role: reflector, rack: 11, count: 1}
      for: 1.258s
      repeat: 1
      every: 826ms
      disk: corrupt
    - at: 2.416s
      action: partition
      target: {role: any, count: 2}
      for: 3.364s
      plane: all
