# A switch that had missed a collected tombstone did not sweep after every reflector discarded its table.
seed: 5046
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 10
    links_per_rack: [2, 2]
    segments: 34
    vms: 208
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 52}
    unmanaged_vms: 0.5
    import: all
    address_timeout: 5m0s
    tombstone_retention: 1.832s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 600ms
      action: partition
      target: {role: switch, rack: 4}
      for: 3.335s
      from: {role: any, rack: 4}
      plane: all
    - at: 936ms
      action: pause
      target: {role: switch, rack: 3}
      for: 4.225s
    - at: 2.806s
      action: pause
      target: {role: switch, rack: 4, df: true}
      for: 2.13s
      repeat: 2
      every: 6.182s
    - at: 3.391s
      action: kill
      target: {role: any, rack: 4, count: 1}
      disk: old
    - at: 3.392s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      direction: to_switch
    - at: 3.394s
      action: partition
      target: {role: any, site: 0}
      for: 1.868s
      plane: control
    - at: 4.173s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      disk: old
