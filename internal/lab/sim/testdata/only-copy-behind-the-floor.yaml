# Every reflector restarts empty, and the only copy of an address is on a switch that is behind the floor.
seed: 4000191
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 8
    racks: 9
    links_per_rack: [2, 4]
    segments: 7
    vms: 136
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 34}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.334s
    tombstone_retention: 1.559s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 40s
    moves_per_second: 8
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 226ms
      action: link_down
      target: {role: switch, index: [1, 4]}
      for: 550ms
    - at: 393ms
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 461ms
      repeat: 3
      every: 1.18s
    - at: 922ms
      action: kill
      target: {role: switch, index: [5, 0]}
      for: 3.423s
      disk: corrupt
    - at: 923ms
      action: pause
      target: {role: any, rack: 0}
      for: 681ms
    - at: 976ms
      action: drain
      target: {role: switch, count: 3}
      for: 1.262s
    - at: 1.097s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.524s
      moves_per_second: 20
    - at: 1.141s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 4.979s
      from: {role: reflector, rack: 0}
      plane: control
      one_way: true
    - at: 1.256s
      action: impair
      target: {role: reflector, index: [1]}
      for: 3.719s
      delay: 151ms
      reorder: 0.5
    - at: 1.634s
      action: partition
      target: {role: any, rack: 2}
      for: 1.935s
      plane: control
    - at: 1.837s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 2.912s
      from: {role: reflector, rack: 2, count: 1}
      plane: data
      one_way: true
    - at: 2.132s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 1.74s
    - at: 3.377s
      action: kill
      target: {role: switch, rack: 3}
      for: 523ms
      disk: old
    - at: 3.569s
      action: clock_skew
      target: {role: any, rack: 2, count: 1}
      for: 3.35s
      offset: -47ms
    - at: 4.051s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 11ms
      delay: 352ms
    - at: 4.051s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 1.23s
      direction: to_rack
    - at: 4.143s
      action: link_down
      target: {role: rack, index: [2, 3]}
      for: 657ms
    - at: 4.149s
      action: pause
      target: {role: reflector}
      for: 6.116s
      repeat: 2
      every: 3.203s
    - at: 4.804s
      action: kill
      target: {role: reflector}
      for: 221ms
      disk: keep
    - at: 4.878s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 15ms
      repeat: 2
      every: 29ms
    - at: 6.321s
      action: kill
      target: {role: reflector}
      for: 5.905s
      disk: empty
    - at: 8.106s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 578ms
      direction: both
    - at: 8.111s
      action: kill
      target: {role: switch, index: [0, 7]}
      for: 1.642s
      disk: keep
    - at: 9.789s
      action: impair
      target: {role: link, rack: 3, count: 1}
      for: 257ms
      repeat: 3
      every: 259ms
      delay: 82ms
      reorder: 0.5
    - at: 9.926s
      action: impair
      target: {role: any, rack: 2}
      for: 60ms
      repeat: 4
      every: 58ms
      jitter: 7ms
    - at: 11.496s
      action: pause
      target: {role: switch, rack: 2, df: true}
      for: 7.157s
    - at: 11.835s
      action: impair
      target: {role: reflector, count: 1}
      for: 603ms
      delay: 17ms
    - at: 13.813s
      action: pause
      target: {role: switch, index: [4, 6]}
      for: 5.079s
    - at: 14.15s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 1.109s
      moves_per_second: 20
    - at: 14.265s
      action: link_down
      target: {role: rack, rack: 0}
      for: 1.598s
    - at: 14.58s
      action: pause
      target: {role: any, count: 3}
      for: 4.922s
    - at: 17.507s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 5.005s
    - at: 17.889s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.243s
      disk: keep
    - at: 17.9s
      action: impair
      target: {role: any, count: 3}
      for: 528ms
      jitter: 7ms
      loss: 0.05
    - at: 19.132s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 4.089s
    - at: 19.185s
      action: kill
      target: {role: any, count: 2}
      for: 6.075s
      repeat: 2
      every: 4.598s
      disk: corrupt
    - at: 19.566s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 626ms
      disk: empty
    - at: 20.241s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 6.106s
      disk: old
    - at: 20.369s
      action: kill
      target: {role: switch, site: 2, count: 1}
      for: 1.867s
      disk: corrupt
    - at: 21.813s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 5.853s
      direction: to_switch
    - at: 21.818s
      action: partition
      target: {role: any, site: 0}
      for: 6.714s
      from: {role: any, site: 2, count: 1}
      plane: all
    - at: 21.958s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.373s
      disk: old
    - at: 22.263s
      action: link_down
      target: {role: link, count: 2}
      for: 1.014s
    - at: 23.711s
      action: link_blackhole
      target: {role: link, rack: 3, index: [1, 0]}
      for: 2.661s
      direction: to_rack
    - at: 24.353s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 6.794s
      disk: keep
    - at: 26.552s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 4.487s
      moves_per_second: 200
    - at: 27.042s
      action: kill
      target: {role: reflector}
      for: 2.848s
      disk: empty
