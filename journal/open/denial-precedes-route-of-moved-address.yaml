# A rack denies a VM that has moved, and a reflector serves 7 ms before the route of the next rack.
seed: 330000349
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 4
    racks: 8
    links_per_rack: [1, 4]
    segments: 3
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.5s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 18s
    moves_per_second: 6
    cross_site_moves: 0.1
    prepared_moves: 1
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 1.456s
      action: drain
      target: {role: switch, index: [0]}
      for: 1.751s
      repeat: 2
      every: 2.775s
    - at: 1.472s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 803ms
      direction: to_rack
    - at: 1.69s
      action: impair
      target: {role: any, rack: 4}
      for: 742ms
      delay: 436ms
      jitter: 28ms
      loss: 0.5
    - at: 1.759s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 2.079s
      repeat: 2
      every: 4.706s
      direction: to_rack
    - at: 2.025s
      action: kill
      target: {role: switch, rack: 7, df: true}
      for: 19ms
      repeat: 2
      every: 38ms
      disk: empty
    - at: 2.626s
      action: full_disk
      target: {role: reflector, index: [1]}
      for: 860ms
    - at: 3.564s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.395s
      from: {role: reflector, site: 0, count: 1}
      plane: data
    - at: 3.664s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 385ms
      from: {role: switch, site: 0, count: 2}
      plane: control
      one_way: true
    - at: 3.838s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 588ms
      loss: 0.5
    - at: 3.841s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 846ms
    - at: 3.845s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 3.109s
    - at: 3.963s
      action: link_down
      target: {role: link, rack: 4}
      for: 135ms
      repeat: 4
      every: 100ms
    - at: 3.967s
      action: full_disk
      target: {role: reflector}
      for: 522ms
    - at: 4.066s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 1.202s
      plane: control
    - at: 4.119s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.715s
      plane: control
      one_way: true
    - at: 4.58s
      action: kill
      target: {role: switch, rack: 0}
      for: 49ms
      disk: old
    - at: 5.023s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.645s
      direction: both
    - at: 5.028s
      action: partition
      target: {role: reflector, count: 2}
      for: 55ms
      plane: all
    - at: 5.239s
      action: kill
      target: {role: any, count: 1}
      for: 7.551s
      disk: corrupt
    - at: 5.814s
      action: partition
      target: {role: any, site: 0}
      for: 783ms
      plane: all
      one_way: true
    - at: 6.55s
      action: pause
      target: {role: reflector, rack: 4}
      for: 7.68s
    - at: 6.634s
      action: pause
      target: {role: reflector, count: 2}
      for: 1.252s
    - at: 6.688s
      action: kill
      target: {role: switch, count: 1}
      for: 568ms
      repeat: 3
      every: 627ms
      disk: old
    - at: 7.286s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 5.386s
      repeat: 2
      every: 9.551s
    - at: 7.289s
      action: partition
      target: {role: switch, rack: 4}
      for: 2.309s
      repeat: 2
      every: 2.506s
      from: {role: any, rack: 0}
      plane: control
    - at: 7.814s
      action: link_blackhole
      target: {role: switch, rack: 4, count: 1}
      for: 2.577s
      direction: to_rack
    - at: 8.054s
      action: full_disk
      target: {role: reflector, rack: 7, count: 1}
      for: 1.329s
      repeat: 2
      every: 1.29s
    - at: 8.522s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 3.65s
      direction: to_switch
    - at: 10.764s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 787ms
      delay: 321ms
    - at: 13.128s
      action: kill
      target: {role: switch, site: 0, count: 2}
      disk: corrupt
    - at: 14.194s
      action: link_down
      target: {role: rack, rack: 7, count: 1}
      for: 1.025s
    - at: 14.869s
      action: pause
      target: {role: switch, index: [3]}
      for: 6.382s
    - at: 14.876s
      action: link_blackhole
      target: {role: switch, rack: 7}
      for: 4.11s
      direction: to_switch
    - at: 15.115s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.064s
      direction: to_switch
    - at: 15.39s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 967ms
      disk: old
    - at: 15.573s
      action: link_down
      target: {role: switch, rack: 7, count: 1}
      for: 2.693s
    - at: 15.661s
      action: full_disk
      target: {role: reflector, count: 2}
    - at: 15.939s
      action: kill
      target: {role: switch, rack: 7}
      for: 5.946s
      repeat: 2
      every: 3.723s
      disk: corrupt
    - at: 16.103s
      action: kill
      target: {role: reflector, rack: 0}
      for: 7.364s
      disk: corrupt
    - at: 16.525s
      action: link_down
      target: {role: switch, count: 2}
      for: 7.441s
      repeat: 4
      every: 13.925s
    - at: 16.794s
      action: link_down
      target: {role: rack, rack: 4, count: 1}
      for: 6.952s
    - at: 16.87s
      action: link_down
      target: {role: link, rack: 0}
      for: 101ms
    - at: 17.054s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 1.33s
      disk: old
