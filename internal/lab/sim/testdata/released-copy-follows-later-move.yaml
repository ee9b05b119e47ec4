# A switch that was cut off dropped a released copy for the target rack, although it knew the VM's later rack.
seed: 3001272
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 8
    links_per_rack: [1, 4]
    segments: 12
    vms: 56
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: all
    site_rtt: 40ms
    address_timeout: 4.634s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 33s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.229s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.133s
      moves_per_second: 200
    - at: 1.422s
      action: kill
      target: {role: switch, index: [1, 2]}
      for: 4.784s
      repeat: 3
      every: 6.074s
      disk: keep
    - at: 1.422s
      action: slow_disk
      target: {role: reflector}
      for: 5.573s
      delay: 1.863s
    - at: 1.989s
      action: partition
      target: {role: any, site: 0}
      for: 7.418s
      from: {role: switch, rack: 2, df: true}
      plane: all
    - at: 2.379s
      action: link_blackhole
      target: {role: rack, rack: 2, count: 1}
      for: 28ms
      direction: to_rack
    - at: 2.97s
      action: kill
      target: {role: switch, count: 1}
      for: 43ms
      disk: old
    - at: 3.298s
      action: pause
      target: {role: any, count: 2}
      for: 3.119s
    - at: 3.865s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 1.209s
    - at: 5.708s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 82ms
    - at: 5.789s
      action: slow_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 7.853s
      delay: 30ms
    - at: 5.951s
      action: kill
      target: {role: reflector, rack: 0}
      for: 56ms
      disk: empty
    - at: 6.171s
      action: impair
      target: {role: switch, count: 1}
      for: 3.295s
      repeat: 3
      every: 1.831s
      delay: 8ms
      jitter: 77ms
    - at: 6.384s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 1.779s
      disk: old
    - at: 6.582s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 738ms
    - at: 6.995s
      action: clock_skew
      target: {role: any, rack: 2, count: 1}
      for: 1.457s
      offset: 3m30.221s
    - at: 7.018s
      action: pause
      target: {role: reflector, count: 2}
      for: 3.098s
    - at: 7.021s
      action: kill
      target: {role: reflector, site: 1, count: 1}
      for: 1.487s
      disk: keep
    - at: 7.021s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 7.914s
      delay: 107ms
    - at: 7.031s
      action: partition
      target: {role: switch, index: [2, 3]}
      for: 656ms
      from: {role: switch, rack: 0, df: true}
      plane: all
    - at: 7.575s
      action: impair
      target: {role: switch, count: 2}
      for: 22ms
      delay: 3ms
      jitter: 1ms
      loss: 0.05
      reorder: 0.05
    - at: 7.736s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 10ms
      delay: 14ms
    - at: 8.013s
      action: link_blackhole
      target: {role: link, rack: 5, count: 1}
      for: 6.443s
      direction: to_rack
    - at: 8.17s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 1.389s
      from: {role: switch, rack: 6, df: true}
      plane: data
    - at: 8.947s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 514ms
      direction: to_rack
    - at: 9.461s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 12ms
    - at: 9.476s
      action: partition
      target: {role: reflector, count: 1}
      for: 5.016s
      plane: control
    - at: 9.726s
      action: kill
      target: {role: switch, rack: 7}
      for: 2.286s
      disk: corrupt
    - at: 10.118s
      action: slow_disk
      target: {role: reflector}
      for: 4.517s
      repeat: 2
      every: 7.049s
      delay: 18ms
    - at: 10.371s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 2.253s
      direction: to_switch
    - at: 10.435s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 7.374s
    - at: 11.743s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 778ms
      direction: to_switch
    - at: 11.745s
      action: clock_skew
      target: {role: any, rack: 6, count: 1}
      for: 545ms
      offset: 13ms
    - at: 11.746s
      action: kill
      target: {role: reflector, index: [1]}
      for: 1.105s
      repeat: 2
      every: 3.154s
      disk: old
    - at: 12.405s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.329s
    - at: 12.534s
      action: impair
      target: {role: link, rack: 2, index: [0]}
      for: 2.157s
      delay: 1ms
      jitter: 1ms
    - at: 12.589s
      action: pause
      target: {role: reflector, index: [0, 1]}
      for: 516ms
    - at: 12.665s
      action: impair
      target: {role: reflector, index: [1]}
      for: 852ms
      repeat: 4
      every: 1.597s
      jitter: 6ms
      loss: 0.05
    - at: 12.675s
      action: link_down
      target: {role: switch, index: [3]}
      for: 3.632s
    - at: 12.853s
      action: partition
      target: {role: reflector, rack: 2}
      for: 1.355s
      plane: all
    - at: 13.318s
      action: clock_skew
      target: {role: rack, site: 0, count: 1}
      for: 15ms
      offset: 2h28m31.968s
    - at: 13.649s
      action: full_disk
      target: {role: reflector, site: 0, count: 2}
      for: 4.764s
    - at: 13.842s
      action: clock_skew
      target: {role: any, site: 1, count: 2}
      for: 542ms
      offset: -33ms
    - at: 13.985s
      action: kill
      target: {role: switch, rack: 5}
      for: 4.691s
      disk: corrupt
    - at: 16.318s
      action: partition
      target: {role: reflector, count: 2}
      for: 7.823s
      from: {role: reflector, count: 1}
      plane: control
    - at: 16.483s
      action: link_down
      target: {role: link, count: 1}
      for: 595ms
    - at: 18.25s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 3.125s
    - at: 18.304s
      action: pause
      target: {role: reflector, count: 1}
      for: 5.026s
    - at: 18.598s
      action: partition
      target: {role: reflector}
      for: 6.635s
      from: {role: reflector}
      plane: control
      one_way: true
    - at: 18.83s
      action: link_blackhole
      target: {role: link, rack: 5}
      for: 2.048s
      direction: both
    - at: 19.557s
      action: clock_skew
      target: {role: switch, count: 1}
      for: 619ms
      offset: 6.388s
    - at: 20.716s
      action: pause
      target: {role: switch, rack: 6}
      for: 778ms
    - at: 20.781s
      action: pause
      target: {role: any, site: 0, count: 2}
      for: 1.217s
      repeat: 2
      every: 1.11s
    - at: 20.918s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 3.767s
      moves_per_second: 200
    - at: 21.16s
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 4.568s
    - at: 23.279s
      action: link_down
      target: {role: link, rack: 5, count: 1}
      for: 929ms
      repeat: 3
      every: 1.254s
    - at: 23.313s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.184s
      moves_per_second: 200
    - at: 24.735s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 1.953s
      repeat: 3
      every: 3.048s
      direction: to_switch
    - at: 24.764s
      action: impair
      target: {role: link, rack: 5}
      for: 2.528s
      jitter: 14ms
    - at: 24.868s
      action: partition
      target: {role: reflector}
      for: 1.04s
      plane: data
    - at: 25.936s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.538s
      disk: empty
    - at: 26.183s
      action: link_blackhole
      target: {role: link, rack: 6, df: true}
      for: 832ms
      direction: to_rack
    - at: 26.343s
      action: link_blackhole
      target: {role: switch, rack: 2, df: true}
      for: 1.377s
      direction: both
    - at: 26.519s
      action: full_disk
      target: {role: reflector, index: [1]}
      for: 555ms
    - at: 27.505s
      action: impair
      target: {role: link, rack: 2, df: true}
      for: 1.155s
      delay: 1ms
      loss: 0.2
      reorder: 0.5
    - at: 28.017s
      action: partition
      target: {role: reflector}
      from: {role: reflector, count: 1}
      plane: all
    - at: 28.631s
      action: partition
      target: {role: reflector, site: 1, count: 2}
      for: 26ms
      from: {role: any, site: 1}
      plane: control
    - at: 28.652s
      action: pause
      target: {role: reflector}
      for: 2.743s
      repeat: 2
      every: 3.501s
    - at: 28.732s
      action: partition
      target: {role: any, site: 0}
      for: 1.729s
      repeat: 4
      every: 4.111s
      plane: all
      one_way: true
    - at: 28.777s
      action: partition
      target: {role: any, site: 1}
      for: 4.716s
      from: {role: switch, rack: 6, df: true}
      plane: data
      one_way: true
    - at: 28.899s
      action: link_blackhole
      target: {role: rack, site: 0}
      for: 968ms
      direction: to_switch
    - at: 31.284s
      action: partition
      target: {role: any, site: 0}
      for: 1.25s
      plane: control
    - at: 31.488s
      action: impair
      target: {role: switch, index: [3, 1]}
      for: 1.967s
      jitter: 292ms
      loss: 0.01
      reorder: 0.05
    - at: 31.704s
      action: impair
      target: {role: reflector, index: [1, 0]}
      for: 1.05s
      repeat: 2
      every: 1.128s
      jitter: 3ms
      loss: 1
    - at: 32.425s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 579ms
      direction: to_switch
    - at: 32.871s
      action: kill
      target: {role: switch, rack: 6}
      for: 33ms
      disk: empty
    - at: 32.885s
      action: kill
      target: {role: reflector, site: 0}
      for: 1.576s
      repeat: 4
      every: 2.626s
      disk: old
