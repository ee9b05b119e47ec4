# False alarm: a reflector discards its old records at a floor, and the checker takes that for the arrival of a cut-off switch's withdrawal.
seed: 7000197
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 2]
    segments: 16
    vms: 64
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 2.086s
    tombstone_retention: 1.084s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 29s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 2.202s
      action: partition
      target: {role: switch, count: 2}
      for: 4.637s
      repeat: 2
      every: 10.288s
      from: {role: any, rack: 1}
      plane: all
    - at: 2.46s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.205s
      disk: keep
    - at: 2.79s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 2.409s
      moves_per_second: 20
    - at: 3.716s
      action: pause
      target: {role: switch, count: 1}
      for: 1.913s
    - at: 3.865s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 736ms
      disk: empty
    - at: 4.063s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 834ms
      direction: to_switch
    - at: 6.332s
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 7.317s
    - at: 6.509s
      action: drain
      target: {role: switch, count: 1}
      for: 810ms
    - at: 9.09s
      action: link_blackhole
      target: {role: link, site: 1, count: 1}
      for: 3.755s
      direction: both
    - at: 11.507s
      action: link_down
      target: {role: link, count: 2}
      for: 2.274s
    - at: 12.768s
      action: link_down
      target: {role: rack, count: 1}
      for: 7.036s
    - at: 12.889s
      action: impair
      target: {role: switch, count: 1}
      for: 521ms
      repeat: 4
      every: 480ms
      jitter: 236ms
      reorder: 0.5
    - at: 13.036s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 18ms
      repeat: 2
      every: 30ms
      direction: both
    - at: 13.051s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 985ms
      plane: control
    - at: 13.089s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 251ms
      moves_per_second: 200
    - at: 13.229s
      action: impair
      target: {role: switch, count: 2}
      for: 15ms
      jitter: 5ms
      loss: 0.2
      reorder: 0.05
    - at: 13.249s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 1.553s
      disk: old
    - at: 15.529s
      action: clock_skew
      target: {role: any, rack: 1, count: 1}
      for: 7.162s
      repeat: 2
      every: 5.288s
      offset: 11ms
    - at: 17.032s
      action: pause
      target: {role: reflector, count: 2}
      for: 1.114s
      repeat: 3
      every: 2.862s
    - at: 17.163s
      action: clock_skew
      target: {role: reflector, rack: 2, count: 1}
      for: 17ms
      offset: 217ms
    - at: 17.311s
      action: kill
      target: {role: reflector, rack: 1}
      for: 1.005s
      disk: corrupt
    - at: 17.365s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 5.173s
    - at: 17.417s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 12ms
      from: {role: any, index: [0, 3]}
      plane: data
      one_way: true
    - at: 17.441s
      action: kill
      target: {role: any, rack: 1, count: 1}
      for: 7.538s
      disk: old
    - at: 17.992s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 1.331s
      plane: control
      one_way: true
    - at: 17.995s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 546ms
    - at: 18.343s
      action: partition
      target: {role: any, rack: 1, count: 1}
      for: 1.592s
      from: {role: reflector, count: 1}
      plane: control
    - at: 18.746s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 7.631s
    - at: 20.249s
      action: partition
      target: {role: reflector, index: [2]}
      for: 5.34s
      from: {role: reflector, count: 1}
      plane: control
    - at: 20.441s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 2.641s
      repeat: 2
      every: 7.731s
      disk: keep
    - at: 20.903s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 11ms
    - at: 20.987s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 935ms
      disk: old
    - at: 21.04s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 717ms
      direction: both
    - at: 21.074s
      action: partition
      target: {role: any, rack: 1, count: 1}
      from: {role: switch, site: 0, count: 1}
      plane: all
      one_way: true
    - at: 22.805s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.513s
      plane: control
    - at: 23.08s
      action: partition
      target: {role: any, count: 2}
      for: 198ms
      plane: all
    - at: 23.421s
      action: kill
      target: {role: any, index: [0]}
      for: 899ms
      repeat: 4
      every: 1.227s
      disk: old
    - at: 23.908s
      action: slow_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 14ms
      delay: 57ms
    - at: 24.13s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 284ms
      repeat: 2
      every: 184ms
    - at: 24.341s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 538ms
      repeat: 2
      every: 575ms
      disk: old
    - at: 25.145s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 2.158s
      from: {role: reflector, count: 1}
      plane: control
    - at: 25.695s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 6.095s
      plane: control
    - at: 26.127s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 5.268s
    - at: 27.416s
      action: pause
      target: {role: reflector}
    - at: 27.521s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.306s
      repeat: 2
      every: 669ms
      disk: old
    - at: 27.966s
      action: pause
      target: {role: any, rack: 1}
      for: 939ms
    - at: 28.239s
      action: kill
      target: {role: reflector, rack: 3}
      disk: old
    - at: 28.657s
      action: pause
      target: {role: switch, index: [0, 1]}
      for: 7.754s
