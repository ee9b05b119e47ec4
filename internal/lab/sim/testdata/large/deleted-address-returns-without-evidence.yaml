# Every reflector restarts, switches 1 and 5 go down, and switch 2 then supplies deleted addresses of their racks.
# Shrunk from --focus dense. It fails in 28 of 30 timing streams, which take 25 s, so it is here and runs in one.
seed: 640001472
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 12
    links_per_rack: [1, 2]
    segments: 21
    vms: 147
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 36}
    unmanaged_vms: 0.5
    import: all
    address_timeout: 1.469s
    tombstone_retention: 1.86s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 32s
    moves_per_second: 7
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 0.5
    churn_per_second: 4
faults:
    - at: 248ms
      action: kill
      target: {role: reflector, index: [0]}
      for: 89ms
      disk: keep
    - at: 307ms
      action: evacuate
      target: {role: rack, rack: 10}
      for: 678ms
      moves_per_second: 200
    - at: 312ms
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 385ms
    - at: 409ms
      action: pause
      target: {role: switch, index: [6, 2]}
      for: 7.395s
      repeat: 4
      every: 4.275s
    - at: 479ms
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 4.285s
      repeat: 4
      every: 6.462s
    - at: 720ms
      action: partition
      target: {role: any, site: 0}
      for: 3.889s
      plane: all
      one_way: true
    - at: 2.674s
      action: impair
      target: {role: any, rack: 1, count: 1}
      for: 27ms
      delay: 186ms
      jitter: 2ms
      reorder: 0.05
    - at: 2.684s
      action: drain
      target: {role: switch, index: [3]}
      for: 1.041s
      repeat: 4
      every: 1.14s
    - at: 3.401s
      action: drain
      target: {role: switch, site: 1, count: 2}
      for: 48ms
    - at: 3.483s
      action: impair
      target: {role: rack, count: 1}
      for: 5.465s
      loss: 0.5
      reorder: 0.05
    - at: 3.778s
      action: full_disk
      target: {role: reflector, rack: 8, count: 1}
      for: 76ms
      repeat: 4
      every: 105ms
    - at: 3.933s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 1.345s
      direction: to_switch
    - at: 4.127s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 1.406s
    - at: 4.36s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 2.8s
      jitter: 19ms
    - at: 5.875s
      action: impair
      target: {role: reflector, index: [1]}
      for: 6.223s
      delay: 134ms
      jitter: 23ms
      loss: 0.5
    - at: 6.221s
      action: partition
      target: {role: switch, rack: 10, count: 1}
      for: 6.194s
      repeat: 3
      every: 14.512s
      from: {role: reflector, rack: 0, count: 1}
      plane: control
    - at: 6.566s
      action: partition
      target: {role: reflector, count: 1}
      for: 3.882s
      repeat: 4
      every: 2.542s
      plane: data
      one_way: true
    - at: 6.708s
      action: partition
      target: {role: any, count: 2}
      for: 5.18s
      from: {role: switch, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 6.711s
      action: impair
      target: {role: any, rack: 9, count: 1}
      for: 2.687s
      jitter: 241ms
      reorder: 0.5
    - at: 6.866s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 7.896s
      repeat: 4
      every: 20.014s
    - at: 6.9s
      action: pause
      target: {role: switch, count: 2}
      for: 2.007s
    - at: 7.445s
      action: impair
      target: {role: reflector, count: 1}
      for: 763ms
      delay: 9ms
      jitter: 2ms
    - at: 8.136s
      action: link_down
      target: {role: link, count: 1}
      for: 6.377s
    - at: 8.712s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 185ms
    - at: 8.919s
      action: kill
      target: {role: any, rack: 10, count: 1}
      for: 3.493s
      disk: corrupt
    - at: 10.017s
      action: pause
      target: {role: reflector, rack: 0}
      for: 832ms
    - at: 10.379s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 597ms
    - at: 10.428s
      action: link_down
      target: {role: link, count: 1}
      for: 3.376s
      repeat: 3
      every: 1.939s
    - at: 11.783s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.021s
      direction: both
    - at: 11.876s
      action: pause
      target: {role: reflector, rack: 8, count: 1}
      for: 834ms
    - at: 15.195s
      action: partition
      target: {role: reflector, rack: 3, count: 1}
      for: 6.706s
      plane: control
    - at: 15.988s
      action: partition
      target: {role: reflector, count: 2}
      for: 2.065s
      from: {role: reflector, rack: 8, count: 1}
      plane: all
      one_way: true
    - at: 16.636s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.335s
      direction: both
    - at: 16.675s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 4.142s
      plane: control
    - at: 17.709s
      action: kill
      target: {role: reflector, index: [1, 0]}
      for: 4.467s
      disk: empty
    - at: 18.378s
      action: partition
      target: {role: switch, site: 1, count: 2}
      for: 6.419s
      from: {role: reflector}
      plane: control
    - at: 19.926s
      action: clock_skew
      target: {role: reflector, rack: 5, count: 1}
      for: 529ms
      offset: 35ms
    - at: 19.938s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 4.363s
      from: {role: switch, site: 0}
      plane: data
    - at: 20.164s
      action: kill
      target: {role: reflector, count: 2}
      for: 6.634s
      disk: keep
    - at: 20.716s
      action: partition
      target: {role: any, count: 1}
      for: 7.976s
      plane: control
      one_way: true
    - at: 24.139s
      action: kill
      target: {role: any, count: 2}
      for: 7.551s
      disk: old
