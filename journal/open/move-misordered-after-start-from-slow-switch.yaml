# stale_overrides at 8.9754 s: 02:00:00:00:00:20 in VNI 5 (managed: false): switch-3 points to rack 3 after the newer rack 4
seed: 72008965
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [1, 4]
    segments: 15
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 1.074s
    segment_hold_down: 91ms
    recovery_timeout: 3s
load:
    duration: 37s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    prepared_moves: 1
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 189ms
      action: link_down
      target: {role: link, count: 1}
      for: 5.615s
    - at: 1.181s
      action: impair
      target: {role: reflector}
      for: 988ms
      delay: 12ms
      jitter: 6ms
      reorder: 0.5
    - at: 1.185s
      action: kill
      target: {role: reflector, count: 1}
      for: 33ms
      disk: keep
    - at: 1.205s
      action: partition
      target: {role: reflector, count: 2}
      for: 3.44s
      plane: control
    - at: 1.228s
      action: partition
      target: {role: any, site: 0}
      for: 1.719s
      repeat: 2
      every: 4.621s
      from: {role: switch, rack: 5}
      plane: all
    - at: 2.676s
      action: partition
      target: {role: switch, index: [3]}
      for: 34ms
      plane: all
      one_way: true
    - at: 3.188s
      action: kill
      target: {role: switch, rack: 5}
      for: 206ms
      disk: empty
    - at: 3.344s
      action: impair
      target: {role: switch, count: 1}
      for: 1.648s
      loss: 0.01
      reorder: 0.5
    - at: 3.501s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 5.301s
      disk: old
    - at: 3.814s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 1.061s
      repeat: 2
      every: 1.651s
      disk: corrupt
    - at: 3.832s
      action: kill
      target: {role: reflector, rack: 0}
      for: 3.887s
      disk: old
    - at: 4.685s
      action: partition
      target: {role: switch, count: 1}
      for: 66ms
      from: {role: switch, count: 2}
      plane: all
    - at: 4.961s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 1.337s
      plane: all
    - at: 5.714s
      action: pause
      target: {role: switch, index: [1]}
      for: 1.086s
    - at: 5.734s
      action: impair
      target: {role: switch, count: 2}
      for: 4.066s
      delay: 112ms
      reorder: 0.5
    - at: 6.003s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      for: 5.09s
      plane: control
      one_way: true
    - at: 6.524s
      action: partition
      target: {role: switch, count: 2}
      for: 4.504s
      from: {role: any, rack: 5}
      plane: all
      one_way: true
    - at: 6.809s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 926ms
      repeat: 3
      every: 599ms
    - at: 9.585s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.405s
      direction: both
    - at: 9.737s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 3.973s
      disk: corrupt
    - at: 9.801s
      action: pause
      target: {role: switch, count: 2}
      for: 6.242s
    - at: 9.879s
      action: pause
      target: {role: any, index: [1]}
      for: 778ms
    - at: 11.034s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.875s
      moves_per_second: 200
    - at: 11.036s
      action: partition
      target: {role: any, site: 0}
      for: 1.375s
      plane: control
    - at: 11.238s
      action: impair
      target: {role: reflector, count: 1}
      for: 3.834s
      delay: 1ms
      jitter: 18ms
      loss: 0.05
      reorder: 0.5
    - at: 12.123s
      action: link_down
      target: {role: rack, index: [4]}
      for: 5.277s
    - at: 12.414s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 640ms
      repeat: 3
      every: 516ms
      jitter: 2ms
      loss: 0.2
      reorder: 0.05
    - at: 12.742s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 3.363s
      repeat: 4
      every: 4.499s
    - at: 13.101s
      action: impair
      target: {role: rack, count: 1}
      for: 1.227s
      delay: 1ms
      jitter: 1ms
    - at: 13.926s
      action: full_disk
      target: {role: reflector, index: [1]}
      for: 25ms
    - at: 14.372s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 1.098s
      repeat: 3
      every: 772ms
    - at: 14.377s
      action: clock_skew
      target: {role: reflector, site: 0, count: 2}
      for: 3.836s
      repeat: 4
      every: 2.734s
      offset: 13m42.145s
    - at: 16.422s
      action: kill
      target: {role: switch, rack: 4, df: true}
      for: 6.465s
      repeat: 2
      every: 14.452s
      disk: old
    - at: 16.96s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 963ms
      direction: both
    - at: 17.033s
      action: full_disk
      target: {role: reflector, rack: 5}
      for: 703ms
    - at: 17.76s
      action: pause
      target: {role: reflector, count: 2}
      for: 919ms
    - at: 18.055s
      action: drain
      target: {role: switch, rack: 5, df: true}
      for: 935ms
      repeat: 2
      every: 912ms
    - at: 18.106s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 1.048s
    - at: 18.513s
      action: pause
      target: {role: any, rack: 0}
      for: 1.794s
    - at: 18.582s
      action: full_disk
      target: {role: reflector, index: [1, 0]}
      for: 920ms
      repeat: 4
      every: 2.698s
    - at: 20.411s
      action: link_blackhole
      target: {role: switch, rack: 5, df: true}
      for: 1.144s
      repeat: 1
      every: 1.989s
      direction: both
    - at: 20.832s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.742s
      direction: to_rack
    - at: 22.665s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 4.277s
      from: {role: switch, rack: 5}
      plane: control
      one_way: true
    - at: 23.355s
      action: partition
      target: {role: any, site: 0}
      for: 3.971s
      from: {role: reflector, count: 2}
      plane: all
    - at: 24.7s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.779s
      moves_per_second: 20
    - at: 28.707s
      action: impair
      target: {role: rack, count: 2}
      for: 415ms
      repeat: 1
      every: 260ms
      delay: 11ms
      jitter: 14ms
      loss: 0.05
    - at: 28.841s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 4.148s
      moves_per_second: 1000
    - at: 29.843s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 382ms
      repeat: 2
      every: 405ms
    - at: 32.482s
      action: drain
      target: {role: switch, site: 0}
      for: 44ms
    - at: 32.785s
      action: partition
      target: {role: reflector, index: [1, 0]}
      for: 1.116s
      plane: all
    - at: 32.797s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.285s
      repeat: 2
      every: 800ms
    - at: 33.485s
      action: full_disk
      target: {role: reflector}
      for: 662ms
      repeat: 1
      every: 1.076s
