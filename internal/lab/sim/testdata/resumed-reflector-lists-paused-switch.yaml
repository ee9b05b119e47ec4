# A resumed reflector told new sessions about switches that had failed during its pause.
seed: 13086
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 23
    vms: 108
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 1.274s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 26
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.497s
      action: pause
      target: {role: reflector, site: 1, count: 2}
      for: 1.658s
    - at: 4.37s
      action: partition
      target: {role: reflector, rack: 9}
      for: 588ms
      plane: control
      one_way: true
    - at: 4.962s
      action: pause
      target: {role: reflector, rack: 2}
      for: 512ms
    - at: 4.969s
      action: pause
      target: {role: switch, index: [5, 2]}
      for: 3.55s
