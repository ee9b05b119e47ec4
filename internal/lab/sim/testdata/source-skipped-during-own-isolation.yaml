# A reflector has skipped a source during its own isolation, and completes a switch that had reached that source through another.
seed: 72003459
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [2, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 22}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 4.639s
    tombstone_retention: 1.028s
    segment_hold_down: 153ms
    recovery_timeout: 3s
load:
    duration: 37s
    moves_per_second: 7
    move_zipf: 1.2
    cross_site_moves: 0.1
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 781ms
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 82ms
    - at: 4.871s
      action: partition
      target: {role: switch, rack: 4}
      for: 3.067s
      plane: all
    - at: 6.948s
      action: link_down
      target: {role: rack, rack: 3}
      for: 1.969s
    - at: 7.099s
      action: link_blackhole
      target: {role: link, rack: 6, df: true}
      for: 547ms
      direction: to_rack
    - at: 7.646s
      action: pause
      target: {role: switch, rack: 6, df: true}
      for: 1.036s
    - at: 7.686s
      action: pause
      target: {role: switch, count: 1}
      for: 919ms
    - at: 7.692s
      action: kill
      target: {role: switch, index: [2]}
      for: 2.043s
      disk: empty
    - at: 7.935s
      action: clock_skew
      target: {role: reflector, count: 2}
      for: 5.471s
      offset: -30m44.286s
    - at: 9.163s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 7.555s
      moves_per_second: 200
    - at: 9.164s
      action: pause
      target: {role: reflector}
      for: 7.266s
    - at: 9.458s
      action: partition
      target: {role: any, site: 0}
      for: 651ms
      plane: control
    - at: 10.11s
      action: kill
      target: {role: any, index: [0]}
      for: 2.494s
      disk: empty
    - at: 10.241s
      action: partition
      target: {role: switch, index: [2, 4]}
      for: 716ms
      from: {role: switch, count: 2}
      plane: data
    - at: 11.253s
      action: kill
      target: {role: switch, rack: 7, count: 1}
      for: 27ms
      repeat: 3
      every: 51ms
      disk: empty
    - at: 13.453s
      action: pause
      target: {role: reflector, rack: 9, count: 1}
      for: 60ms
      repeat: 4
      every: 43ms
    - at: 13.521s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 2.291s
      delay: 47ms
    - at: 14.874s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 3.741s
      from: {role: switch, rack: 9, count: 1}
      plane: control
    - at: 15.3s
      action: kill
      target: {role: reflector, count: 2}
      for: 2.257s
      disk: keep
    - at: 15.426s
      action: impair
      target: {role: switch, rack: 9}
      for: 355ms
      delay: 8ms
      jitter: 2ms
      loss: 0.05
      reorder: 0.5
    - at: 15.716s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 7.503s
      disk: keep
    - at: 16.189s
      action: impair
      target: {role: switch, count: 1}
      for: 1.244s
      reorder: 0.05
    - at: 16.271s
      action: link_down
      target: {role: switch, rack: 10}
      for: 2.566s
    - at: 16.42s
      action: pause
      target: {role: any, count: 2}
      for: 811ms
    - at: 17.125s
      action: partition
      target: {role: any, rack: 1}
      for: 1.235s
      plane: control
    - at: 17.58s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 1.631s
      delay: 3ms
      jitter: 2ms
      reorder: 0.05
    - at: 17.668s
      action: clock_skew
      target: {role: reflector}
      for: 20ms
      offset: 24ms
    - at: 17.669s
      action: impair
      target: {role: switch, count: 2}
      for: 2.184s
      delay: 2ms
      jitter: 83ms
      reorder: 0.5
    - at: 18.719s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 5.059s
      direction: both
    - at: 18.747s
      action: clock_skew
      target: {role: switch, site: 1, count: 1}
      for: 7.357s
      offset: -2.574s
    - at: 18.747s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 5.467s
      delay: 193ms
    - at: 18.754s
      action: partition
      target: {role: any, site: 0}
      for: 7.385s
      plane: control
    - at: 19.447s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.127s
      disk: keep
    - at: 21.275s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 2.549s
      direction: both
    - at: 22.767s
      action: link_blackhole
      target: {role: switch, rack: 7, count: 1}
      for: 19ms
      repeat: 4
      every: 17ms
      direction: both
    - at: 23.18s
      action: kill
      target: {role: reflector}
      for: 1.08s
      disk: keep
    - at: 23.38s
      action: pause
      target: {role: reflector, count: 1}
      for: 834ms
    - at: 23.396s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 19ms
      repeat: 3
      every: 20ms
    - at: 23.465s
      action: evacuate
      target: {role: rack, rack: 9}
      for: 17ms
      moves_per_second: 20
    - at: 26.11s
      action: partition
      target: {role: switch, rack: 0}
      for: 100ms
      repeat: 2
      every: 66ms
      from: {role: reflector, count: 2}
      plane: control
    - at: 28.147s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 4.194s
      plane: control
    - at: 29.424s
      action: kill
      target: {role: switch, rack: 6, df: true}
      disk: old
    - at: 29.859s
      action: pause
      target: {role: switch, count: 2}
      for: 643ms
      repeat: 2
      every: 777ms
    - at: 30.812s
      action: partition
      target: {role: switch, index: [5, 0]}
      for: 3.395s
      plane: control
      one_way: true
    - at: 30.849s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 377ms
    - at: 31.055s
      action: kill
      target: {role: reflector, count: 1}
      for: 1.198s
      disk: corrupt
    - at: 31.462s
      action: pause
      target: {role: reflector, index: [1, 3]}
      for: 7.951s
      repeat: 1
      every: 16.324s
    - at: 32.055s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 34ms
      disk: empty
    - at: 32.059s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.353s
      moves_per_second: 200
