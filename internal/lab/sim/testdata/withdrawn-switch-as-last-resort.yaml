# After a session was lost for 4 ms, frames without a path went to a switch that had long been withdrawn.
seed: 37
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 16
    links_per_rack: [1, 4]
    segments: 20
    vms: 248
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 3.804s
    tombstone_retention: 1.035s
    segment_hold_down: 959ms
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 1.2
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 1.729s
      action: pause
      target: {role: any, index: [1]}
    - at: 3.029s
      action: partition
      target: {role: reflector}
      for: 2.796s
      from: {role: any, count: 1}
      plane: all
    - at: 3.788s
      action: pause
      target: {role: switch, rack: 9}
      for: 5.332s
    - at: 3.902s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      loss: 0.05
    - at: 4.817s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 1.061s
      direction: to_rack
