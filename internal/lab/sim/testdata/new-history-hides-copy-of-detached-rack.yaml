# Reflectors with empty disks hear only a restarted switch, and start a new history. A returning switch withholds the addresses of a rack without a link.
seed: 34000305
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 8
    links_per_rack: [1, 2]
    segments: 11
    vms: 132
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 33}
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.554s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 29s
    moves_per_second: 7
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 661ms
      action: link_down
      target: {role: link, count: 1}
      for: 2.932s
      repeat: 3
      every: 1.739s
    - at: 720ms
      action: link_blackhole
      target: {role: link, rack: 7, df: true}
      for: 1.647s
      direction: both
    - at: 995ms
      action: link_down
      target: {role: link, rack: 7, df: true}
      for: 12ms
    - at: 1.884s
      action: impair
      target: {role: link, rack: 5, index: [0]}
      for: 1.893s
      delay: 596ms
      jitter: 188ms
      loss: 0.05
    - at: 2.454s
      action: partition
      target: {role: any, site: 0}
      for: 4.711s
      from: {role: switch, count: 2}
      plane: all
      one_way: true
    - at: 2.457s
      action: clock_skew
      target: {role: rack, rack: 6, count: 1}
      for: 74ms
      repeat: 4
      every: 105ms
      offset: -14.096s
    - at: 2.66s
      action: slow_disk
      target: {role: reflector, index: [1]}
      for: 6.727s
      delay: 847ms
    - at: 2.934s
      action: slow_disk
      target: {role: reflector, index: [1]}
      for: 1.39s
      delay: 27ms
    - at: 2.942s
      action: impair
      target: {role: switch, index: [1]}
      for: 1.564s
      delay: 9ms
      jitter: 6ms
      loss: 0.5
      reorder: 0.5
    - at: 3.93s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 3.55s
      delay: 41ms
    - at: 4.378s
      action: partition
      target: {role: any, site: 0}
      for: 1.038s
      from: {role: switch, rack: 1, count: 1}
      plane: all
    - at: 4.429s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 646ms
      moves_per_second: 200
    - at: 4.519s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 665ms
      disk: corrupt
    - at: 5.533s
      action: link_down
      target: {role: rack, site: 0, count: 2}
      for: 949ms
    - at: 5.715s
      action: drain
      target: {role: switch, count: 2}
      for: 254ms
      repeat: 4
      every: 468ms
    - at: 5.865s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 1.795s
    - at: 6.542s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 3.235s
      plane: control
      one_way: true
    - at: 7.168s
      action: impair
      target: {role: reflector, index: [0, 1]}
      for: 4.93s
      delay: 385ms
      jitter: 9ms
      loss: 0.05
      reorder: 0.5
    - at: 7.197s
      action: partition
      target: {role: any, site: 0}
      for: 5.729s
      from: {role: reflector, count: 1}
      plane: all
    - at: 7.549s
      action: link_down
      target: {role: rack, rack: 7}
      for: 325ms
      repeat: 2
      every: 262ms
    - at: 7.844s
      action: drain
      target: {role: switch, count: 2}
      for: 623ms
    - at: 7.936s
      action: kill
      target: {role: switch, rack: 0}
      for: 6.942s
      repeat: 2
      every: 9.905s
      disk: old
    - at: 9.338s
      action: partition
      target: {role: switch, rack: 1, df: true}
      for: 122ms
      repeat: 2
      every: 329ms
      from: {role: switch, site: 0, count: 1}
      plane: all
    - at: 9.351s
      action: evacuate
      target: {role: rack, rack: 7}
      for: 55ms
      moves_per_second: 1000
    - at: 9.471s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.122s
    - at: 9.475s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 4.933s
      direction: to_switch
    - at: 10.13s
      action: partition
      target: {role: any, site: 0}
      for: 1.684s
      from: {role: switch, rack: 1, count: 1}
      plane: control
    - at: 10.318s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 701ms
      repeat: 2
      every: 625ms
    - at: 10.318s
      action: clock_skew
      target: {role: any, rack: 7, count: 1}
      for: 655ms
      offset: 4m3.678s
    - at: 11.64s
      action: kill
      target: {role: reflector, rack: 0}
      for: 556ms
      repeat: 2
      every: 1.179s
      disk: old
    - at: 11.815s
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.956s
    - at: 12.141s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 839ms
      disk: old
    - at: 12.157s
      action: pause
      target: {role: switch, index: [0, 3]}
      for: 3.7s
    - at: 13.373s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 1.733s
    - at: 13.457s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 2.046s
      disk: old
    - at: 13.701s
      action: link_down
      target: {role: link, count: 1}
      for: 4.073s
      repeat: 4
      every: 2.489s
    - at: 13.727s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 1.235s
      delay: 162ms
    - at: 13.775s
      action: partition
      target: {role: any, site: 0}
      for: 698ms
      plane: control
    - at: 14.853s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 89ms
      moves_per_second: 200
    - at: 14.978s
      action: impair
      target: {role: link, rack: 5, index: [0]}
      for: 883ms
      delay: 4ms
      loss: 0.05
      reorder: 0.5
    - at: 15.443s
      action: partition
      target: {role: switch, count: 2}
      for: 750ms
      repeat: 4
      every: 901ms
      from: {role: switch, rack: 5, count: 1}
      plane: control
    - at: 15.444s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 943ms
    - at: 15.447s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 1.043s
      repeat: 4
      every: 2.046s
      direction: to_switch
    - at: 15.448s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.078s
      moves_per_second: 1000
    - at: 16.247s
      action: impair
      target: {role: rack, index: [0, 3]}
      for: 4.254s
      repeat: 4
      every: 4.315s
      jitter: 3ms
      loss: 0.01
    - at: 16.278s
      action: impair
      target: {role: switch, index: [2, 3]}
      for: 5.222s
      delay: 2ms
      loss: 0.01
      reorder: 0.05
    - at: 16.307s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 5.555s
      direction: to_rack
    - at: 17.06s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 827ms
      direction: to_switch
    - at: 17.389s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 4.146s
      disk: old
    - at: 17.745s
      action: full_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 2.642s
    - at: 17.746s
      action: link_down
      target: {role: link, rack: 5, index: [0]}
      for: 4.239s
    - at: 17.808s
      action: link_blackhole
      target: {role: rack, index: [1]}
      for: 7.184s
      repeat: 3
      every: 4.807s
      direction: both
    - at: 17.879s
      action: partition
      target: {role: any, site: 0}
      for: 926ms
      repeat: 2
      every: 520ms
      from: {role: switch, rack: 0, df: true}
      plane: control
    - at: 17.971s
      action: partition
      target: {role: reflector}
      for: 901ms
      from: {role: switch, index: [3]}
      plane: control
    - at: 18.955s
      action: partition
      target: {role: switch, rack: 7, df: true}
      for: 7.18s
      plane: all
    - at: 19.431s
      action: link_down
      target: {role: rack, rack: 7}
      for: 83ms
      repeat: 3
      every: 155ms
    - at: 20.033s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 7.047s
    - at: 20.04s
      action: impair
      target: {role: switch, rack: 5, count: 1}
      for: 44ms
      repeat: 3
      every: 67ms
      delay: 120ms
      jitter: 2ms
      reorder: 0.5
    - at: 21.456s
      action: kill
      target: {role: switch, rack: 5}
      for: 1.828s
      disk: corrupt
    - at: 22.17s
      action: pause
      target: {role: switch, rack: 7, df: true}
      for: 2.668s
    - at: 22.517s
      action: link_down
      target: {role: rack, rack: 5, count: 1}
      for: 23ms
    - at: 22.832s
      action: kill
      target: {role: reflector}
      for: 5.698s
      repeat: 4
      every: 12.966s
      disk: empty
    - at: 23.186s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      disk: old
    - at: 23.47s
      action: partition
      target: {role: reflector, rack: 7}
      for: 18ms
      from: {role: switch, count: 1}
      plane: data
      one_way: true
    - at: 24.064s
      action: link_down
      target: {role: switch, rack: 4, count: 1}
      for: 5.971s
      repeat: 4
      every: 4.382s
    - at: 24.088s
      action: link_blackhole
      target: {role: switch, index: [5]}
      for: 7.315s
      direction: to_switch
    - at: 24.847s
      action: pause
      target: {role: reflector}
      for: 716ms
    - at: 24.865s
      action: clock_skew
      target: {role: reflector}
      for: 1.382s
      offset: 1h28m20.015s
    - at: 25.002s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 814ms
      direction: to_switch
    - at: 25.003s
      action: partition
      target: {role: switch, rack: 1, count: 1}
      for: 5.824s
      from: {role: any, index: [1]}
      plane: data
    - at: 25.019s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 666ms
    - at: 25.082s
      action: pause
      target: {role: switch, count: 1}
      for: 3.565s
    - at: 25.464s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 2.991s
    - at: 25.49s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.342s
      repeat: 2
      every: 2.941s
      moves_per_second: 20
    - at: 25.569s
      action: link_down
      target: {role: switch, site: 0}
      for: 1.453s
    - at: 25.689s
      action: kill
      target: {role: reflector}
      for: 11ms
      disk: old
    - at: 25.781s
      action: partition
      target: {role: switch, index: [1, 3]}
      for: 576ms
      from: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 25.92s
      action: impair
      target: {role: reflector, index: [1]}
      for: 3.558s
      delay: 17ms
      jitter: 1ms
      reorder: 0.5
    - at: 26.064s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 7.082s
      repeat: 3
      every: 16.883s
    - at: 26.259s
      action: link_blackhole
      target: {role: link, count: 1}
      direction: to_rack
    - at: 26.35s
      action: kill
      target: {role: reflector, rack: 5}
      for: 3.821s
      disk: old
    - at: 26.613s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 20ms
    - at: 26.871s
      action: clock_skew
      target: {role: switch, count: 2}
      for: 7.258s
      offset: 1h46m15.333s
    - at: 27.198s
      action: clock_skew
      target: {role: rack, rack: 2}
      for: 690ms
      repeat: 3
      every: 882ms
      offset: -2m53.911s
    - at: 27.298s
      action: partition
      target: {role: any, site: 0}
      for: 113ms
      plane: all
      one_way: true
    - at: 27.591s
      action: partition
      target: {role: any, site: 0}
      for: 1.451s
      plane: all
    - at: 27.813s
      action: pause
      target: {role: reflector}
      for: 729ms
      repeat: 4
      every: 1.277s
    - at: 27.906s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 55ms
      disk: corrupt
    - at: 28.695s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 958ms
      disk: old
    - at: 28.78s
      action: link_blackhole
      target: {role: link, rack: 7}
      direction: to_switch
    - at: 28.799s
      action: pause
      target: {role: switch, site: 0}
      for: 3.735s
    - at: 28.799s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.29s
      delay: 643ms
