# A reflector that had lost its table served without most switches, and asked a restarted one for no routes at its return.
seed: 31000916
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 5
    racks: 9
    links_per_rack: [2, 2]
    segments: 10
    vms: 50
    segment_size_zipf: 1
    site_affinity: 1
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.164s
    segment_hold_down: 176ms
    recovery_timeout: 3s
load:
    duration: 24s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 2.09s
      action: partition
      target: {role: any, site: 0}
      for: 3.68s
      from: {role: any, rack: 6, count: 1}
      plane: control
    - at: 2.093s
      action: partition
      target: {role: switch, count: 1}
      for: 1.282s
      from: {role: switch, rack: 1, df: true}
      plane: data
    - at: 6.118s
      action: partition
      target: {role: any, site: 0}
      for: 5.973s
      repeat: 2
      every: 17.687s
      from: {role: reflector, site: 0, count: 1}
      plane: all
    - at: 8.359s
      action: pause
      target: {role: any, rack: 7}
      for: 4.234s
    - at: 8.499s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 3.522s
      from: {role: any, rack: 0}
      plane: control
    - at: 9.381s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.058s
      direction: to_switch
    - at: 9.383s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 342ms
    - at: 10.877s
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 4.53s
      repeat: 2
      every: 11.043s
      disk: old
    - at: 11.406s
      action: pause
      target: {role: switch, rack: 6, count: 1}
      for: 14ms
      repeat: 4
      every: 9ms
    - at: 13.565s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 354ms
    - at: 14.342s
      action: impair
      target: {role: link, site: 0, count: 1}
      for: 2.669s
      loss: 0.2
      reorder: 0.5
    - at: 14.45s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 1.2s
      disk: keep
    - at: 15.351s
      action: kill
      target: {role: reflector}
      for: 7.429s
      disk: empty
    - at: 17.03s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 1.237s
    - at: 17.708s
      action: link_down
      target: {role: link, count: 1}
      for: 2.069s
    - at: 18.209s
      action: partition
      target: {role: reflector, index: [0]}
      for: 45ms
      from: {role: switch, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 19.116s
      action: drain
      target: {role: switch, rack: 0, count: 1}
    - at: 19.332s
      action: partition
      target: {role: any, site: 0}
      plane: all
    - at: 19.682s
      action: partition
      target: {role: any, count: 1}
      for: 7.067s
      repeat: 2
      every: 4.025s
      plane: all
      one_way: true
