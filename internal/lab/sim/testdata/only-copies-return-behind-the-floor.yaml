# Reflectors with lost disks have served, and the switches that have the only copies return behind the floor.
seed: 110007074
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 5
    racks: 5
    links_per_rack: [1, 2]
    segments: 13
    vms: 55
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.941s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 37s
    moves_per_second: 24
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 412ms
      action: partition
      target: {role: any, site: 0}
      for: 971ms
      from: {role: reflector, count: 1}
      plane: all
    - at: 1.324s
      action: drain
      target: {role: switch, count: 2}
      for: 2.017s
    - at: 1.583s
      action: pause
      target: {role: switch, site: 0}
      for: 725ms
    - at: 2.503s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 1.394s
    - at: 2.579s
      action: impair
      target: {role: any, rack: 4, count: 1}
      for: 4.542s
      jitter: 2ms
      loss: 0.5
    - at: 2.873s
      action: partition
      target: {role: any, site: 0}
      for: 6.074s
      repeat: 3
      every: 16.203s
      plane: control
      one_way: true
    - at: 3.106s
      action: full_disk
      target: {role: reflector}
      for: 7.701s
    - at: 3.431s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 425ms
    - at: 3.503s
      action: pause
      target: {role: switch, rack: 2}
      for: 7.36s
    - at: 6.975s
      action: impair
      target: {role: switch, count: 1}
      for: 1.678s
      delay: 194ms
      jitter: 248ms
      reorder: 0.05
    - at: 7.664s
      action: full_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 669ms
      repeat: 4
      every: 343ms
    - at: 7.821s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.171s
      from: {role: any, site: 0, count: 1}
      plane: all
    - at: 8.608s
      action: link_down
      target: {role: link, count: 1}
      for: 3.579s
    - at: 8.872s
      action: pause
      target: {role: reflector, count: 2}
      for: 1.242s
    - at: 8.963s
      action: partition
      target: {role: switch, index: [4, 0]}
      for: 48ms
      from: {role: any, index: [0, 1]}
      plane: control
      one_way: true
    - at: 9.489s
      action: partition
      target: {role: any, site: 0}
      for: 6.171s
      plane: all
      one_way: true
    - at: 9.675s
      action: drain
      target: {role: switch, site: 0}
      for: 111ms
    - at: 9.701s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 3.519s
      direction: to_switch
    - at: 10.649s
      action: partition
      target: {role: switch, index: [2]}
      for: 2.592s
      plane: control
    - at: 10.65s
      action: full_disk
      target: {role: reflector}
      for: 171ms
      repeat: 2
      every: 162ms
    - at: 10.911s
      action: impair
      target: {role: link, count: 1}
      for: 457ms
      delay: 71ms
      jitter: 5ms
      loss: 0.05
      reorder: 0.5
    - at: 11.014s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 1.148s
      direction: both
    - at: 11.015s
      action: partition
      target: {role: reflector, index: [2]}
      for: 22ms
      plane: control
      one_way: true
    - at: 11.251s
      action: partition
      target: {role: switch, rack: 4, df: true}
      for: 510ms
      from: {role: switch, index: [3, 2]}
      plane: control
    - at: 11.896s
      action: pause
      target: {role: switch, count: 2}
      for: 1.701s
    - at: 12.255s
      action: kill
      target: {role: reflector}
      for: 2.162s
      disk: old
    - at: 12.441s
      action: partition
      target: {role: reflector, index: [0]}
      for: 1.759s
      plane: data
    - at: 12.824s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.42s
      direction: to_rack
    - at: 13.326s
      action: link_down
      target: {role: link, rack: 4, df: true}
      for: 329ms
      repeat: 3
      every: 169ms
    - at: 14.21s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 1.923s
    - at: 14.241s
      action: impair
      target: {role: rack, index: [0, 2]}
      for: 1.31s
      jitter: 19ms
      reorder: 0.05
    - at: 14.258s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 687ms
    - at: 14.364s
      action: impair
      target: {role: reflector, rack: 1, count: 1}
      for: 891ms
      loss: 0.01
    - at: 14.58s
      action: link_blackhole
      target: {role: switch, rack: 0, df: true}
      for: 1.854s
      direction: to_switch
    - at: 14.69s
      action: partition
      target: {role: reflector, count: 2}
      for: 489ms
      plane: all
    - at: 14.699s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 7.668s
      offset: -21h42m44.886s
    - at: 14.931s
      action: kill
      target: {role: any, site: 0}
      for: 3.318s
      disk: old
    - at: 15.731s
      action: full_disk
      target: {role: reflector, rack: 3}
      for: 507ms
    - at: 16.142s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 888ms
      repeat: 2
      every: 715ms
      direction: both
    - at: 16.144s
      action: partition
      target: {role: switch, index: [4, 1]}
      for: 2.687s
      plane: data
      one_way: true
    - at: 16.146s
      action: impair
      target: {role: any, site: 0}
      for: 4.119s
      delay: 74ms
      reorder: 0.05
    - at: 17.114s
      action: impair
      target: {role: reflector}
      for: 1.987s
      repeat: 3
      every: 1.66s
      delay: 4ms
      reorder: 0.05
    - at: 17.837s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 626ms
      delay: 19ms
    - at: 17.907s
      action: partition
      target: {role: reflector, index: [2, 0]}
      for: 5.881s
      plane: control
      one_way: true
    - at: 17.98s
      action: link_down
      target: {role: rack, count: 2}
      for: 1.062s
    - at: 18.008s
      action: pause
      target: {role: reflector}
      for: 3.454s
    - at: 18.141s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 22ms
      disk: keep
    - at: 18.606s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 12ms
      disk: old
    - at: 18.853s
      action: partition
      target: {role: any, site: 0}
      for: 2.3s
      repeat: 3
      every: 1.27s
      plane: all
    - at: 19.054s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 31ms
      plane: data
      one_way: true
    - at: 19.288s
      action: pause
      target: {role: switch, rack: 2, df: true}
      for: 2.442s
    - at: 19.97s
      action: kill
      target: {role: any, count: 2}
      for: 6.499s
      repeat: 2
      every: 16.59s
      disk: keep
    - at: 20.051s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.362s
      repeat: 2
      every: 13.252s
      moves_per_second: 20
    - at: 20.731s
      action: clock_skew
      target: {role: reflector, site: 0, count: 2}
      for: 1.538s
      repeat: 4
      every: 4.575s
      offset: -14h17m23.624s
    - at: 20.968s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 7.223s
      repeat: 3
      every: 16.582s
    - at: 21.401s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 3.872s
      disk: keep
    - at: 21.733s
      action: link_down
      target: {role: rack, site: 0}
      for: 12ms
    - at: 21.882s
      action: partition
      target: {role: any, site: 0}
      for: 4.182s
      repeat: 3
      every: 3.003s
      from: {role: any, site: 0}
      plane: control
    - at: 22.209s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 2.356s
      direction: to_switch
    - at: 22.385s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 39ms
    - at: 22.437s
      action: partition
      target: {role: switch, index: [3, 2]}
      for: 5.942s
      plane: all
    - at: 23.358s
      action: drain
      target: {role: switch, index: [4, 1]}
      for: 1.093s
      repeat: 2
      every: 1.683s
    - at: 23.377s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 5.062s
      disk: empty
    - at: 23.524s
      action: impair
      target: {role: rack, rack: 2, count: 1}
      for: 1.804s
      delay: 136ms
      loss: 0.05
      reorder: 0.5
    - at: 23.539s
      action: drain
      target: {role: switch, rack: 4, df: true}
      for: 2.073s
    - at: 23.56s
      action: link_blackhole
      target: {role: link, rack: 4, index: [0]}
      for: 7.198s
      repeat: 4
      every: 13.247s
      direction: both
    - at: 24.529s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 2.955s
      disk: corrupt
    - at: 24.786s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 862ms
    - at: 24.796s
      action: pause
      target: {role: switch, index: [1]}
      for: 739ms
      repeat: 4
      every: 864ms
    - at: 25.434s
      action: link_blackhole
      target: {role: switch, index: [0, 2]}
      for: 3.254s
      direction: to_switch
    - at: 25.494s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 38ms
    - at: 25.533s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 1.194s
      offset: -53m17.564s
    - at: 25.693s
      action: pause
      target: {role: reflector}
      for: 623ms
      repeat: 2
      every: 1.625s
    - at: 25.717s
      action: link_blackhole
      target: {role: switch, rack: 0}
      for: 704ms
      repeat: 3
      every: 515ms
      direction: both
    - at: 26.322s
      action: slow_disk
      target: {role: reflector}
      for: 1.152s
      delay: 1.222s
    - at: 26.673s
      action: clock_skew
      target: {role: any, count: 1}
      for: 663ms
      offset: -31m27.607s
    - at: 26.781s
      action: pause
      target: {role: switch, index: [4, 2]}
      for: 1.181s
      repeat: 2
      every: 3.104s
    - at: 27.276s
      action: partition
      target: {role: reflector}
      for: 2.975s
      from: {role: reflector, index: [1]}
      plane: all
    - at: 27.485s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 5.707s
    - at: 27.714s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 345ms
      moves_per_second: 20
    - at: 28.457s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 2.211s
      repeat: 3
      every: 4.908s
    - at: 28.695s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 17ms
      plane: data
    - at: 28.697s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 2.07s
      disk: empty
    - at: 28.73s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 586ms
      from: {role: reflector}
      plane: all
      one_way: true
    - at: 28.819s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.181s
      disk: old
    - at: 28.96s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 30ms
      moves_per_second: 1000
    - at: 29.952s
      action: pause
      target: {role: reflector, index: [2]}
      for: 7.278s
    - at: 30.077s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 763ms
      moves_per_second: 200
    - at: 30.22s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      direction: to_rack
    - at: 30.589s
      action: impair
      target: {role: switch, count: 2}
      for: 3.832s
      jitter: 1ms
      reorder: 0.5
    - at: 30.792s
      action: kill
      target: {role: reflector, count: 2}
      for: 55ms
      repeat: 3
      every: 67ms
      disk: empty
    - at: 30.847s
      action: kill
      target: {role: switch, site: 0, count: 2}
      for: 5.365s
      disk: old
    - at: 30.869s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 150ms
      moves_per_second: 20
    - at: 30.869s
      action: pause
      target: {role: reflector, rack: 2, count: 1}
      for: 136ms
    - at: 30.997s
      action: clock_skew
      target: {role: reflector, rack: 2, count: 1}
      for: 528ms
      offset: 2.966s
    - at: 31.281s
      action: partition
      target: {role: any, site: 0}
      for: 6.912s
      repeat: 2
      every: 10.246s
      from: {role: switch, index: [4, 1]}
      plane: all
      one_way: true
    - at: 31.655s
      action: kill
      target: {role: switch, index: [3, 4]}
      for: 2.807s
      disk: old
    - at: 31.68s
      action: kill
      target: {role: reflector, rack: 0}
      disk: keep
    - at: 32.335s
      action: full_disk
      target: {role: reflector}
    - at: 33.183s
      action: drain
      target: {role: switch, count: 2}
    - at: 33.36s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 73ms
      disk: old
    - at: 34.221s
      action: impair
      target: {role: switch, count: 2}
      for: 7.284s
      jitter: 3ms
      loss: 0.5
      reorder: 0.05
    - at: 34.261s
      action: partition
      target: {role: switch, rack: 4}
      for: 1.338s
      repeat: 2
      every: 1.111s
      plane: control
      one_way: true
    - at: 34.263s
      action: partition
      target: {role: any, site: 0}
      for: 4.716s
      plane: control
    - at: 34.299s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 2.432s
    - at: 34.439s
      action: pause
      target: {role: any, count: 2}
      for: 19ms
    - at: 34.817s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 7.404s
      from: {role: switch, rack: 0}
      plane: all
    - at: 35.145s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 6.809s
      plane: data
    - at: 35.202s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.485s
    - at: 35.251s
      action: partition
      target: {role: reflector, count: 2}
      for: 3.637s
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 35.565s
      action: link_blackhole
      target: {role: switch, index: [4, 3]}
      for: 2.994s
      direction: both
    - at: 36.029s
      action: link_blackhole
      target: {role: switch, rack: 4, count: 1}
      for: 777ms
      direction: to_rack
    - at: 36.169s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 2.309s
      plane: control
    - at: 36.24s
      action: kill
      target: {role: switch, rack: 0}
      for: 717ms
      repeat: 4
      every: 781ms
      disk: empty
    - at: 36.689s
      action: partition
      target: {role: switch, site: 0, count: 2}
      from: {role: any, index: [1]}
      plane: all
    - at: 36.731s
      action: kill
      target: {role: reflector, rack: 0}
      disk: empty
    - at: 36.774s
      action: kill
      target: {role: switch, count: 1}
      for: 3.723s
      disk: empty
    - at: 36.935s
      action: pause
      target: {role: reflector, rack: 2}
      for: 596ms
    - at: 36.94s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 5.827s
      plane: control
