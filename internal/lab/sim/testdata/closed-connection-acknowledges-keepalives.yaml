# final_mismatches: switch-3 keeps a suspended session for over 6 s after reflector-1 has closed it.
seed: 100012397
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 4
    links_per_rack: [2, 4]
    segments: 10
    vms: 65
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 45ms
    recovery_timeout: 3s
load:
    duration: 24s
    moves_per_second: 6
    move_zipf: 0.8
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 420ms
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 139ms
    - at: 987ms
      action: pause
      target: {role: switch, count: 2}
      for: 2.751s
      repeat: 4
      every: 1.87s
    - at: 1.26s
      action: drain
      target: {role: switch, rack: 1}
      for: 1.467s
    - at: 1.64s
      action: clock_skew
      target: {role: rack, rack: 0, count: 1}
      for: 5.725s
      offset: 839ms
    - at: 1.727s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 3.35s
      delay: 1.451s
    - at: 2.244s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 399ms
    - at: 3.335s
      action: impair
      target: {role: switch, rack: 0}
      for: 2.236s
      loss: 0.05
      reorder: 0.5
    - at: 3.493s
      action: kill
      target: {role: switch, rack: 1}
      for: 6.835s
      disk: keep
    - at: 3.582s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 4.194s
      disk: keep
    - at: 3.765s
      action: kill
      target: {role: reflector, count: 2}
      for: 5.196s
      disk: keep
    - at: 4.122s
      action: partition
      target: {role: any, site: 0}
      for: 7.35s
      repeat: 3
      every: 8.919s
      plane: control
    - at: 4.805s
      action: partition
      target: {role: any, site: 0}
      for: 7.21s
      from: {role: any, rack: 1, count: 1}
      plane: control
      one_way: true
    - at: 5.348s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 2.489s
      disk: keep
    - at: 5.775s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 3.511s
      from: {role: switch, rack: 1, df: true}
      plane: control
    - at: 6.586s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 1.252s
      moves_per_second: 200
    - at: 6.777s
      action: link_blackhole
      target: {role: switch, site: 0, count: 2}
      for: 2.973s
      direction: both
    - at: 6.959s
      action: clock_skew
      target: {role: reflector, rack: 2, count: 1}
      for: 1.034s
      offset: 1h3m30.764s
    - at: 7.357s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 562ms
      moves_per_second: 1000
    - at: 7.408s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 2.407s
      disk: keep
    - at: 7.81s
      action: link_down
      target: {role: rack, rack: 2, count: 1}
      for: 1.075s
    - at: 7.811s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 786ms
      repeat: 2
      every: 1.496s
      from: {role: switch, count: 1}
      plane: control
      one_way: true
    - at: 7.82s
      action: impair
      target: {role: any, index: [1]}
      for: 2.732s
      delay: 513ms
      jitter: 84ms
      reorder: 0.5
    - at: 8.39s
      action: partition
      target: {role: reflector}
      for: 1.849s
      repeat: 2
      every: 2.657s
      from: {role: reflector, index: [1, 0]}
      plane: control
    - at: 8.898s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 722ms
      moves_per_second: 1000
    - at: 9.442s
      action: kill
      target: {role: switch, index: [2, 1]}
      for: 504ms
      disk: old
    - at: 9.822s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 3.906s
      moves_per_second: 200
    - at: 10.241s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 670ms
    - at: 10.366s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 1.337s
      plane: all
    - at: 10.716s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 17ms
      moves_per_second: 200
    - at: 10.76s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 1.374s
    - at: 10.778s
      action: partition
      target: {role: any, site: 0}
      for: 4.216s
      repeat: 3
      every: 2.207s
      from: {role: switch, rack: 2, count: 1}
      plane: control
    - at: 10.827s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 32ms
      direction: both
    - at: 10.933s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      for: 4.338s
      delay: 123ms
      jitter: 8ms
      reorder: 0.5
    - at: 11.888s
      action: impair
      target: {role: link, rack: 0, df: true}
      for: 5.925s
      repeat: 4
      every: 5.005s
      delay: 20ms
      jitter: 1ms
    - at: 12.153s
      action: partition
      target: {role: switch, count: 2}
      for: 2.052s
      plane: all
    - at: 13.868s
      action: kill
      target: {role: switch, rack: 1}
      for: 7.37s
      repeat: 4
      every: 13.236s
      disk: corrupt
    - at: 15.287s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 556ms
      moves_per_second: 20
    - at: 15.299s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 165ms
    - at: 15.663s
      action: pause
      target: {role: reflector}
      for: 5.938s
      repeat: 2
      every: 8.159s
    - at: 15.755s
      action: link_blackhole
      target: {role: switch, site: 0}
      for: 1.009s
      direction: both
    - at: 15.851s
      action: partition
      target: {role: any, index: [0, 1]}
      for: 1.903s
      repeat: 2
      every: 1.034s
      from: {role: switch, rack: 1, count: 1}
      plane: control
      one_way: true
    - at: 15.925s
      action: pause
      target: {role: any, index: [0, 1]}
      for: 1.129s
    - at: 16.161s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 7.646s
      repeat: 2
      every: 14.6s
      delay: 489ms
    - at: 16.564s
      action: partition
      target: {role: reflector, rack: 1}
      for: 112ms
      from: {role: any, rack: 0, count: 1}
      plane: data
    - at: 16.854s
      action: link_blackhole
      target: {role: rack, index: [0]}
      for: 254ms
      direction: to_rack
    - at: 17.825s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 4.746s
      repeat: 3
      every: 6.815s
      disk: old
    - at: 18.263s
      action: kill
      target: {role: reflector, rack: 0}
      for: 1.082s
      disk: old
    - at: 18.442s
      action: link_blackhole
      target: {role: link, rack: 1, index: [1]}
      direction: both
    - at: 18.823s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 3.716s
      repeat: 4
      every: 3.648s
      disk: keep
    - at: 19.2s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 45ms
      moves_per_second: 200
    - at: 19.253s
      action: link_blackhole
      target: {role: switch, rack: 1, count: 1}
      for: 3.496s
      repeat: 2
      every: 6.92s
      direction: both
    - at: 19.993s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 90ms
      delay: 135ms
    - at: 20.228s
      action: impair
      target: {role: reflector, site: 0}
      delay: 1ms
      jitter: 30ms
      loss: 0.5
      reorder: 0.5
    - at: 20.447s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 5.168s
    - at: 20.65s
      action: link_down
      target: {role: link, rack: 2, index: [1]}
      for: 6.924s
    - at: 21.953s
      action: partition
      target: {role: any, site: 0}
      for: 1.835s
      from: {role: switch, index: [3, 2]}
      plane: all
      one_way: true
