seed: 84008051
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 5
    links_per_rack: [2, 4]
    segments: 15
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 4.973s
    tombstone_retention: 1.314s
    segment_hold_down: 37ms
    recovery_timeout: 3s
load:
    duration: 11s
    moves_per_second: 6
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 1.1s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 24ms
    - at: 1.162s
      action: impair
      target: {role: rack, rack: 3, count: 1}
      for: 625ms
      repeat: 2
      every: 939ms
      delay: 217ms
      loss: 0.5
      reorder: 0.05
    - at: 1.222s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 675ms
      direction: to_switch
    - at: 1.408s
      action: partition
      target: {role: switch, index: [0, 3]}
      for: 5.533s
      plane: all
    - at: 1.589s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 4.372s
      moves_per_second: 20
    - at: 1.953s
      action: pause
      target: {role: switch, rack: 0}
      for: 838ms
    - at: 2.914s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 1.04s
      jitter: 2ms
      loss: 0.01
    - at: 2.917s
      action: partition
      target: {role: any, site: 0}
      for: 1.132s
      plane: all
    - at: 3.298s
      action: partition
      target: {role: any, rack: 3, count: 1}
      for: 6.948s
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 3.543s
      action: partition
      target: {role: any, site: 0}
      for: 6.478s
      repeat: 4
      every: 5.371s
      plane: all
    - at: 4.105s
      action: impair
      target: {role: any, index: [1, 0]}
      for: 775ms
      delay: 23ms
      jitter: 18ms
      reorder: 0.5
    - at: 4.106s
      action: kill
      target: {role: switch, rack: 4}
      for: 5.717s
      disk: old
    - at: 4.185s
      action: link_blackhole
      target: {role: rack, rack: 0}
      for: 4.343s
      repeat: 4
      every: 10.831s
      direction: both
    - at: 5.26s
      action: pause
      target: {role: any, rack: 2, count: 1}
    - at: 5.262s
      action: kill
      target: {role: any, index: [1]}
      for: 4.677s
      disk: corrupt
    - at: 5.843s
      action: link_down
      target: {role: link, count: 1}
      for: 5.642s
    - at: 6.699s
      action: drain
      target: {role: switch, index: [3]}
      for: 4.467s
      repeat: 3
      every: 2.507s
    - at: 6.912s
      action: partition
      target: {role: any, site: 0}
      for: 1.529s
      from: {role: switch, rack: 3}
      plane: all
      one_way: true
    - at: 7.582s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 5.637s
      repeat: 4
      every: 2.903s
      direction: to_switch
    - at: 7.992s
      action: link_down
      target: {role: link, rack: 4, df: true}
    - at: 8s
      action: kill
      target: {role: reflector, rack: 4}
      for: 3.416s
      disk: old
    - at: 8.13s
      action: partition
      target: {role: reflector, count: 2}
      for: 1.078s
      repeat: 4
      every: 1.329s
      plane: data
    - at: 8.425s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.71s
      moves_per_second: 1000
    - at: 9.903s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.289s
      repeat: 3
      every: 1.471s
    - at: 10.252s
      action: clock_skew
      target: {role: switch, site: 0, count: 1}
      for: 5.823s
      offset: -113ms
    - at: 10.413s
      action: link_down
      target: {role: link, rack: 0, df: true}
    - at: 10.533s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 14ms
    - at: 10.829s
      action: partition
      target: {role: reflector, rack: 0}
      for: 1.024s
      repeat: 3
      every: 600ms
      from: {role: switch, rack: 2, df: true}
      plane: control
      one_way: true
