seed: 84002630
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 7
    links_per_rack: [2, 2]
    segments: 33
    vms: 133
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 4.379s
    segment_hold_down: 54ms
    recovery_timeout: 3s
load:
    duration: 19s
    moves_per_second: 28
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 729ms
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 1.151s
    - at: 1.051s
      action: impair
      target: {role: rack, count: 1}
      for: 2.702s
      jitter: 4ms
      reorder: 0.05
    - at: 2.41s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0, 1]}
      for: 28ms
      direction: to_rack
    - at: 3.632s
      action: partition
      target: {role: switch, site: 0}
      for: 12ms
      from: {role: reflector, index: [0]}
      plane: all
    - at: 3.679s
      action: kill
      target: {role: reflector, rack: 3, count: 1}
      for: 5.9s
      disk: corrupt
    - at: 6.192s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 3.687s
      direction: to_switch
    - at: 6.365s
      action: kill
      target: {role: reflector, rack: 2}
      for: 559ms
      disk: old
    - at: 6.415s
      action: link_blackhole
      target: {role: rack, index: [3]}
      for: 485ms
      repeat: 3
      every: 362ms
      direction: both
    - at: 6.627s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 6.342s
      direction: both
    - at: 6.694s
      action: impair
      target: {role: link, rack: 2, df: true}
      for: 11ms
      delay: 6ms
      jitter: 107ms
    - at: 7.014s
      action: pause
      target: {role: switch, rack: 3, df: true}
      for: 675ms
    - at: 7.727s
      action: kill
      target: {role: switch, count: 1}
      for: 6.155s
      disk: keep
    - at: 9.134s
      action: link_blackhole
      target: {role: link, rack: 3, index: [1, 0]}
      for: 1.213s
      direction: both
    - at: 9.141s
      action: partition
      target: {role: any, site: 0}
      for: 7.631s
      plane: all
      one_way: true
    - at: 9.3s
      action: drain
      target: {role: switch, rack: 0}
      for: 7.292s
    - at: 9.302s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 772ms
      disk: keep
    - at: 9.807s
      action: kill
      target: {role: any, count: 1}
      for: 1.407s
      repeat: 3
      every: 1.019s
      disk: empty
    - at: 10.651s
      action: link_down
      target: {role: rack, rack: 3, count: 1}
      for: 2.343s
    - at: 10.896s
      action: drain
      target: {role: switch, count: 2}
      for: 7.356s
    - at: 11.286s
      action: link_down
      target: {role: link, rack: 2, df: true}
      for: 1.031s
      repeat: 4
      every: 1.429s
    - at: 12.77s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 1.786s
      from: {role: reflector, site: 0, count: 1}
      plane: all
    - at: 12.97s
      action: pause
      target: {role: switch, site: 0, count: 1}
    - at: 13.025s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      disk: old
    - at: 14.278s
      action: clock_skew
      target: {role: any, count: 1}
      for: 947ms
      offset: -8h59m1.515s
    - at: 14.426s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 315ms
      direction: both
    - at: 14.741s
      action: partition
      target: {role: any, site: 0}
      for: 576ms
      repeat: 4
      every: 731ms
      from: {role: any, rack: 2}
      plane: control
      one_way: true
    - at: 14.748s
      action: drain
      target: {role: switch, site: 0, count: 2}
      for: 586ms
    - at: 14.808s
      action: clock_skew
      target: {role: any, rack: 2, count: 1}
      for: 57ms
      offset: -28.233s
    - at: 15.326s
      action: partition
      target: {role: switch, count: 2}
      from: {role: switch, index: [1]}
      plane: all
      one_way: true
    - at: 15.342s
      action: link_down
      target: {role: switch, rack: 2}
      for: 4.901s
    - at: 16.908s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.082s
      repeat: 3
      every: 1.306s
      moves_per_second: 1000
    - at: 18.256s
      action: link_blackhole
      target: {role: switch, rack: 2, count: 1}
      for: 1.107s
      direction: to_switch
    - at: 18.384s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 889ms
      repeat: 2
      every: 561ms
      from: {role: reflector}
      plane: control
    - at: 18.877s
      action: pause
      target: {role: switch, site: 0, count: 1}
    - at: 18.905s
      action: impair
      target: {role: switch, count: 2}
      loss: 0.05
    - at: 18.926s
      action: pause
      target: {role: reflector}
      for: 1.625s
