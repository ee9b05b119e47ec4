seed: 91004106
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 8
    links_per_rack: [2, 4]
    segments: 28
    vms: 114
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: all
    address_timeout: 1.394s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 17ms
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 508ms
      from: {role: any, count: 1}
      plane: data
    - at: 391ms
      action: drain
      target: {role: switch, rack: 5, count: 1}
      for: 3.088s
      repeat: 4
      every: 3.256s
    - at: 1.15s
      action: impair
      target: {role: switch, site: 1, count: 1}
      for: 2.735s
      delay: 38ms
      jitter: 5ms
    - at: 2.671s
      action: link_blackhole
      target: {role: switch, index: [4, 3]}
      for: 3.98s
      direction: to_rack
    - at: 2.698s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 448ms
      disk: corrupt
    - at: 3.074s
      action: impair
      target: {role: rack, rack: 6, count: 1}
      for: 18ms
      jitter: 4ms
    - at: 3.078s
      action: pause
      target: {role: reflector, rack: 2}
      for: 365ms
    - at: 3.275s
      action: kill
      target: {role: any, rack: 0}
      for: 4.756s
      disk: old
    - at: 3.913s
      action: partition
      target: {role: reflector}
      for: 4.512s
      plane: all
      one_way: true
    - at: 3.969s
      action: drain
      target: {role: switch, rack: 5, df: true}
      for: 1.53s
    - at: 3.975s
      action: partition
      target: {role: switch, rack: 5, df: true}
      for: 6.656s
      from: {role: switch, rack: 5, df: true}
      plane: all
    - at: 3.976s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 334ms
      disk: old
    - at: 6.387s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 13ms
    - at: 6.648s
      action: kill
      target: {role: switch, rack: 2}
      for: 2.08s
      disk: old
    - at: 6.787s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1, 0]}
      for: 1.417s
      repeat: 2
      every: 1.428s
      direction: to_switch
    - at: 6.789s
      action: kill
      target: {role: reflector, index: [2]}
      for: 175ms
      repeat: 2
      every: 187ms
      disk: old
    - at: 6.798s
      action: partition
      target: {role: switch, rack: 2}
      for: 4.872s
      repeat: 3
      every: 8.811s
      from: {role: any, index: [3]}
      plane: control
    - at: 7.132s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 2.52s
      disk: old
    - at: 7.695s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 3.733s
    - at: 7.92s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 973ms
      repeat: 2
      every: 1.026s
    - at: 9.055s
      action: slow_disk
      target: {role: reflector, index: [1, 2]}
      for: 47ms
      repeat: 3
      every: 63ms
      delay: 1.096s
    - at: 9.157s
      action: pause
      target: {role: any, site: 1}
      for: 2.633s
      repeat: 4
      every: 2.774s
    - at: 10.386s
      action: link_blackhole
      target: {role: link, rack: 2, df: true}
      for: 928ms
      direction: to_rack
    - at: 11.245s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 211ms
      direction: to_rack
    - at: 11.315s
      action: partition
      target: {role: reflector, count: 1}
      for: 2.702s
      plane: control
    - at: 11.482s
      action: pause
      target: {role: reflector, count: 1}
      for: 1.28s
      repeat: 3
      every: 1.722s
    - at: 12.159s
      action: full_disk
      target: {role: reflector, index: [3, 2]}
      for: 3.127s
      repeat: 3
      every: 6.9s
    - at: 12.177s
      action: drain
      target: {role: switch, index: [2]}
      for: 7.21s
    - at: 12.343s
      action: kill
      target: {role: switch, count: 1}
      for: 3.106s
      repeat: 4
      every: 2.183s
      disk: empty
    - at: 13.05s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 10ms
      disk: keep
    - at: 14.473s
      action: partition
      target: {role: any, site: 0}
      for: 1.55s
      from: {role: reflector, count: 2}
      plane: control
      one_way: true
    - at: 14.69s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 372ms
      moves_per_second: 200
    - at: 15.05s
      action: impair
      target: {role: any, rack: 2, count: 1}
      for: 1.042s
      delay: 522ms
      loss: 0.5
    - at: 15.216s
      action: partition
      target: {role: any, site: 1}
      for: 911ms
      from: {role: switch, site: 1, count: 1}
      plane: control
    - at: 15.219s
      action: impair
      target: {role: link, rack: 2, count: 1}
      for: 1.589s
      delay: 50ms
      reorder: 0.5
    - at: 15.241s
      action: clock_skew
      target: {role: switch, rack: 0, df: true}
      for: 12ms
      offset: -6m46.475s
    - at: 15.253s
      action: kill
      target: {role: reflector, rack: 5}
      for: 14ms
      disk: old
    - at: 15.259s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 3.123s
      disk: old
    - at: 15.325s
      action: partition
      target: {role: any, count: 2}
      for: 14ms
      plane: control
    - at: 15.6s
      action: drain
      target: {role: switch, rack: 0}
      for: 4.435s
    - at: 15.614s
      action: kill
      target: {role: switch, count: 1}
      for: 780ms
      repeat: 4
      every: 608ms
      disk: old
    - at: 15.647s
      action: partition
      target: {role: any, site: 0}
      for: 1.724s
      repeat: 4
      every: 2.924s
      from: {role: reflector}
      plane: data
      one_way: true
    - at: 16.178s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.926s
      moves_per_second: 200
    - at: 16.343s
      action: partition
      target: {role: any, site: 1}
      for: 5.132s
      repeat: 4
      every: 3.498s
      from: {role: reflector}
      plane: control
    - at: 16.368s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 2.739s
      loss: 0.5
    - at: 16.694s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1]}
      for: 5.424s
      direction: to_switch
    - at: 17.095s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 480ms
      disk: keep
    - at: 17.113s
      action: clock_skew
      target: {role: any, rack: 0, count: 1}
      for: 944ms
      offset: 8m37.757s
    - at: 17.17s
      action: kill
      target: {role: reflector, count: 2}
      for: 87ms
      disk: corrupt
    - at: 17.341s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 762ms
      repeat: 4
      every: 901ms
    - at: 17.853s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 428ms
    - at: 18.211s
      action: clock_skew
      target: {role: switch, rack: 5, count: 1}
      for: 31ms
      offset: -8.587s
    - at: 19.227s
      action: partition
      target: {role: any, site: 1}
      for: 864ms
      from: {role: switch, count: 2}
      plane: control
    - at: 19.277s
      action: slow_disk
      target: {role: reflector, rack: 5}
      for: 6.754s
      delay: 513ms
    - at: 19.528s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 19ms
      direction: to_rack
    - at: 19.53s
      action: pause
      target: {role: reflector}
      for: 5.779s
    - at: 19.903s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 836ms
      disk: old
    - at: 20.095s
      action: link_blackhole
      target: {role: link, rack: 5, count: 1}
      for: 572ms
      direction: both
    - at: 20.113s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 3.038s
      plane: all
      one_way: true
    - at: 20.944s
      action: kill
      target: {role: any, rack: 2, count: 1}
      for: 7.906s
      disk: keep
    - at: 21.772s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 5.773s
    - at: 21.773s
      action: kill
      target: {role: reflector, index: [5, 1]}
      for: 2.676s
      disk: old
    - at: 21.941s
      action: partition
      target: {role: any, site: 0}
      for: 571ms
      plane: control
      one_way: true
    - at: 21.953s
      action: impair
      target: {role: rack, rack: 2}
      for: 7.359s
      jitter: 207ms
      reorder: 0.05
    - at: 21.953s
      action: link_down
      target: {role: link, count: 2}
      for: 711ms
    - at: 22.746s
      action: link_blackhole
      target: {role: link, rack: 3, df: true}
      for: 3.221s
      direction: both
    - at: 23.063s
      action: link_blackhole
      target: {role: link, site: 0, count: 2}
      for: 188ms
      direction: to_switch
    - at: 23.473s
      action: kill
      target: {role: reflector, index: [5, 0]}
      for: 848ms
      disk: keep
    - at: 23.748s
      action: pause
      target: {role: reflector}
      for: 16ms
      repeat: 3
      every: 15ms
    - at: 23.774s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 3.309s
      plane: all
    - at: 23.782s
      action: drain
      target: {role: switch, index: [3]}
      for: 18ms
    - at: 23.79s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 4.405s
      delay: 109ms
    - at: 23.804s
      action: partition
      target: {role: reflector, index: [3]}
      for: 632ms
      from: {role: switch, rack: 2, df: true}
      plane: all
    - at: 25.078s
      action: kill
      target: {role: reflector, rack: 0}
      for: 772ms
      repeat: 4
      every: 1.362s
      disk: keep
    - at: 25.532s
      action: pause
      target: {role: any, count: 2}
      for: 960ms
    - at: 25.968s
      action: partition
      target: {role: any, index: [0]}
      for: 1.027s
      from: {role: any, rack: 2, count: 1}
      plane: control
    - at: 26.295s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 786ms
    - at: 27.343s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 3.182s
      disk: keep
    - at: 27.647s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 152ms
      disk: old
    - at: 27.972s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 2.256s
      direction: both
    - at: 27.973s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 604ms
      repeat: 4
      every: 872ms
      plane: all
      one_way: true
    - at: 28.276s
      action: link_down
      target: {role: rack, site: 0, count: 2}
      for: 849ms
    - at: 28.353s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 862ms
      direction: both
    - at: 28.748s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 703ms
    - at: 28.86s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 344ms
      disk: empty
    - at: 28.904s
      action: pause
      target: {role: switch, index: [0]}
      for: 16ms
    - at: 29.067s
      action: impair
      target: {role: reflector}
      for: 741ms
      jitter: 2ms
      loss: 0.2
    - at: 29.069s
      action: link_blackhole
      target: {role: link, site: 0, count: 2}
      for: 2.464s
      direction: both
    - at: 29.284s
      action: partition
      target: {role: reflector, count: 2}
      for: 15ms
      repeat: 3
      every: 43ms
      from: {role: switch, rack: 0}
      plane: control
    - at: 29.503s
      action: pause
      target: {role: reflector, index: [0, 3]}
      for: 2.688s
      repeat: 3
      every: 1.368s
    - at: 29.56s
      action: partition
      target: {role: any, site: 1}
      for: 1.074s
      from: {role: reflector, site: 0, count: 2}
      plane: control
    - at: 29.963s
      action: slow_disk
      target: {role: reflector, rack: 2}
      for: 2.254s
      repeat: 3
      every: 1.309s
      delay: 31ms
    - at: 29.983s
      action: impair
      target: {role: reflector, index: [3]}
      for: 770ms
      reorder: 0.5
    - at: 30.699s
      action: clock_skew
      target: {role: rack, rack: 1, count: 1}
      for: 111ms
      repeat: 2
      every: 213ms
      offset: -573ms
    - at: 30.79s
      action: partition
      target: {role: switch, site: 1, count: 2}
      for: 146ms
      repeat: 2
      every: 193ms
      from: {role: reflector, rack: 2}
      plane: control
      one_way: true
    - at: 30.793s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 2.268s
    - at: 31.934s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 4.684s
    - at: 31.954s
      action: partition
      target: {role: reflector}
      for: 2.89s
      plane: all
    - at: 32.258s
      action: partition
      target: {role: reflector}
      for: 5.544s
      from: {role: any, rack: 2, count: 1}
      plane: control
    - at: 32.624s
      action: link_down
      target: {role: rack, site: 0}
      for: 7.468s
      repeat: 4
      every: 6.884s
    - at: 32.891s
      action: link_down
      target: {role: rack, count: 1}
      for: 7.319s
      repeat: 4
      every: 15.664s
    - at: 33.357s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.304s
      from: {role: any, rack: 2, count: 1}
      plane: data
    - at: 33.726s
      action: impair
      target: {role: any, index: [0, 1]}
      for: 1.295s
      delay: 233ms
      jitter: 122ms
      loss: 0.2
      reorder: 0.5
    - at: 34.704s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 5.349s
      disk: old
    - at: 34.935s
      action: link_blackhole
      target: {role: link, rack: 2}
      for: 668ms
      direction: to_rack
    - at: 35.975s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 2.955s
      plane: data
    - at: 36.046s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 600ms
      repeat: 2
      every: 1.388s
    - at: 36.6s
      action: full_disk
      target: {role: reflector, index: [4]}
      for: 6.34s
    - at: 36.655s
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 1.851s
      repeat: 3
      every: 929ms
      disk: old
    - at: 36.888s
      action: kill
      target: {role: reflector, rack: 2}
      for: 4.678s
      disk: empty
    - at: 36.976s
      action: partition
      target: {role: any, site: 0}
      for: 772ms
      from: {role: switch, rack: 0, count: 1}
      plane: all
    - at: 36.982s
      action: clock_skew
      target: {role: rack, rack: 2, count: 1}
      for: 2.017s
      offset: -48.491s
    - at: 37.097s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 554ms
      repeat: 4
      every: 643ms
      disk: keep
    - at: 37.111s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 2.339s
      disk: old
    - at: 37.252s
      action: pause
      target: {role: switch, rack: 6, count: 1}
    - at: 37.878s
      action: drain
      target: {role: switch, index: [5]}
      for: 614ms
    - at: 38.038s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      direction: to_switch
    - at: 38.497s
      action: pause
      target: {role: reflector}
      for: 1.488s
