# 14 reflectors lose their disks while the 15th is dead for 7 s. Joins wait for its return, because it may have the only copies.
seed: 95005
topology:
    sites: 5
    reflectors_per_site: 3
    switches: 50
    racks: 81
    links_per_rack: [1, 2]
    segments: 291
    vms: 6100
    site_affinity: 1
    large_racks: {count: 1, vms: 1525}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 1.789s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 30s
    moves_per_second: 19
    cross_site_moves: 0.5
    churn_per_second: 10
    unicast_pps: 167
    broadcast_pps: 5
faults:
    - at: 509ms
      action: pause
      target: {role: reflector}
      for: 1.071s
    - at: 515ms
      action: clock_skew
      target: {role: switch, site: 3, count: 1}
      for: 19ms
      offset: -24m44.309s
    - at: 3.132s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 983ms
      plane: all
    - at: 4.116s
      action: kill
      target: {role: switch, index: [7, 37]}
      for: 641ms
      disk: keep
    - at: 4.232s
      action: kill
      target: {role: switch, count: 5}
      for: 28ms
      disk: corrupt
    - at: 4.282s
      action: evacuate
      target: {role: rack, rack: 46}
      for: 1.868s
      moves_per_second: 1000
    - at: 6.151s
      action: pause
      target: {role: reflector, rack: 46}
      for: 746ms
    - at: 7.46s
      action: kill
      target: {role: any, rack: 46, count: 1}
      for: 543ms
      disk: keep
    - at: 7.502s
      action: pause
      target: {role: reflector, index: [9, 4]}
      for: 697ms
      repeat: 4
      every: 1.885s
    - at: 7.93s
      action: pause
      target: {role: reflector, index: [2, 13]}
      for: 1.136s
    - at: 9.159s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 478ms
    - at: 9.814s
      action: kill
      target: {role: switch, site: 1, count: 2}
      for: 4.344s
      disk: keep
    - at: 10.955s
      action: drain
      target: {role: switch, site: 1, count: 2}
      for: 216ms
    - at: 15.445s
      action: slow_disk
      target: {role: reflector, count: 5}
      for: 3.172s
      delay: 12ms
    - at: 16.831s
      action: pause
      target: {role: reflector, rack: 46, count: 1}
      for: 1.216s
    - at: 18.16s
      action: drain
      target: {role: switch, index: [44, 42]}
      for: 594ms
    - at: 18.257s
      action: kill
      target: {role: reflector}
      for: 1.189s
      repeat: 2
      every: 2.508s
      disk: empty
    - at: 18.303s
      action: partition
      target: {role: switch, rack: 35, df: true}
      for: 5.604s
      plane: data
    - at: 18.582s
      action: slow_disk
      target: {role: reflector, site: 1, count: 2}
      for: 3.263s
      delay: 1.101s
    - at: 18.735s
      action: evacuate
      target: {role: rack, rack: 46}
      for: 6.547s
      repeat: 4
      every: 7.115s
      moves_per_second: 20
    - at: 19.331s
      action: pause
      target: {role: reflector, count: 2}
      for: 1.484s
    - at: 19.63s
      action: pause
      target: {role: reflector}
      for: 112ms
    - at: 19.753s
      action: kill
      target: {role: any, site: 1, count: 2}
      for: 6.785s
      disk: empty
    - at: 20.097s
      action: full_disk
      target: {role: reflector, rack: 46}
      for: 5.392s
    - at: 22.131s
      action: pause
      target: {role: any, rack: 26}
    - at: 23.624s
      action: slow_disk
      target: {role: reflector}
      delay: 68ms
    - at: 24.199s
      action: kill
      target: {role: switch, rack: 11, count: 1}
      for: 2.216s
      disk: old
    - at: 24.199s
      action: link_blackhole
      target: {role: link, rack: 46, df: true}
      direction: to_rack
    - at: 25.27s
      action: kill
      target: {role: any, rack: 46, count: 1}
      for: 11ms
      disk: keep
    - at: 25.272s
      action: kill
      target: {role: reflector, count: 1}
      for: 156ms
      disk: corrupt
    - at: 25.282s
      action: evacuate
      target: {role: rack, rack: 46}
      for: 1.141s
      moves_per_second: 20
    - at: 25.715s
      action: partition
      target: {role: any, site: 2}
      for: 197ms
      from: {role: reflector}
      plane: control
    - at: 26.292s
      action: drain
      target: {role: switch, count: 7}
      for: 6.971s
      repeat: 4
      every: 4.841s
    - at: 29s
      action: kill
      target: {role: reflector}
      for: 82ms
      disk: old
    - at: 29.005s
      action: partition
      target: {role: switch, index: [14, 7]}
      for: 4.137s
      plane: all
    - at: 29.012s
      action: pause
      target: {role: any, rack: 46, count: 1}
      for: 2.354s
    - at: 29.082s
      action: clock_skew
      target: {role: reflector, rack: 46, count: 1}
      for: 5.796s
      offset: 17ms
    - at: 29.107s
      action: kill
      target: {role: any, rack: 46}
      for: 4.252s
      disk: keep
    - at: 29.295s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 1.016s
      direction: both
