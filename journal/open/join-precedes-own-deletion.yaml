# stale_overrides at 31.8265 s: 02:00:00:00:00:3d in VNI 10 (managed: true): switch-1 points to rack 1 after the newer rack 7
seed: 72004844
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 10
    links_per_rack: [1, 2]
    segments: 22
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 22}
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.324s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 31s
    moves_per_second: 24
    cross_site_moves: 0.1
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 1.094s
      action: impair
      target: {role: link, count: 1}
      for: 629ms
      jitter: 15ms
      reorder: 0.5
    - at: 1.698s
      action: pause
      target: {role: reflector, count: 1}
      for: 983ms
      repeat: 2
      every: 2.558s
    - at: 3.419s
      action: link_down
      target: {role: link, count: 1}
      for: 1.217s
      repeat: 4
      every: 3.131s
    - at: 5.245s
      action: link_down
      target: {role: link, rack: 5, count: 1}
      for: 3.329s
    - at: 5.543s
      action: partition
      target: {role: any, rack: 6, count: 1}
      for: 597ms
      from: {role: switch, rack: 4, count: 1}
      plane: all
      one_way: true
    - at: 7.153s
      action: kill
      target: {role: any, count: 2}
      for: 119ms
      repeat: 3
      every: 153ms
      disk: old
    - at: 8.716s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 2.906s
    - at: 9.047s
      action: kill
      target: {role: reflector, count: 1}
      for: 410ms
      disk: keep
    - at: 11.093s
      action: partition
      target: {role: switch, count: 1}
      for: 258ms
      plane: control
      one_way: true
    - at: 11.58s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 641ms
      repeat: 2
      every: 363ms
      from: {role: reflector, rack: 5}
      plane: all
    - at: 11.674s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 3.885s
      repeat: 1
      every: 4.304s
    - at: 12.153s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.629s
      direction: to_switch
    - at: 12.413s
      action: kill
      target: {role: switch, count: 1}
      for: 7.218s
      disk: old
    - at: 12.656s
      action: partition
      target: {role: reflector, count: 1}
      for: 2.306s
      from: {role: switch, rack: 4, count: 1}
      plane: all
    - at: 12.919s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 1.379s
      disk: old
    - at: 13.096s
      action: impair
      target: {role: reflector, rack: 5, count: 1}
      for: 7.44s
      repeat: 3
      every: 7.14s
      delay: 88ms
      jitter: 1ms
      loss: 0.01
      reorder: 0.5
    - at: 14.118s
      action: link_down
      target: {role: rack, count: 1}
      for: 117ms
    - at: 14.239s
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 58ms
      repeat: 2
      every: 77ms
      disk: old
    - at: 14.323s
      action: kill
      target: {role: reflector}
      for: 2.23s
      repeat: 1
      every: 4.271s
      disk: corrupt
    - at: 14.49s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 3.072s
    - at: 14.581s
      action: impair
      target: {role: any, rack: 2, count: 1}
      for: 5.148s
      delay: 3ms
      jitter: 50ms
      loss: 0.5
      reorder: 0.05
    - at: 15.088s
      action: kill
      target: {role: switch, index: [4, 2]}
      for: 678ms
      repeat: 1
      every: 648ms
      disk: old
    - at: 15.092s
      action: impair
      target: {role: any, rack: 5, count: 1}
      for: 5.637s
      jitter: 27ms
      reorder: 0.5
    - at: 15.217s
      action: kill
      target: {role: switch, rack: 0}
      for: 746ms
      disk: old
    - at: 19.057s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 544ms
    - at: 19.746s
      action: pause
      target: {role: reflector, rack: 3, count: 1}
      for: 1.388s
    - at: 21.231s
      action: partition
      target: {role: any, site: 0}
      for: 7.695s
      plane: control
    - at: 24.095s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 473ms
    - at: 28.281s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      loss: 0.2
      reorder: 0.05
    - at: 29.224s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 2.137s
      disk: old
