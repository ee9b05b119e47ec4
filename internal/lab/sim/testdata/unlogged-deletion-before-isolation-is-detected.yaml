# A deletion leaves a switch 188 ms after its reflectors' output is lost, and appears at other reflectors 2.3 s later.
seed: 730000289
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 6
    links_per_rack: [2, 4]
    segments: 29
    vms: 132
    import: local
    site_rtt: 80ms
    address_timeout: 3.491s
    tombstone_retention: 1.243s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 28s
    moves_per_second: 26
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 346ms
      action: link_blackhole
      target: {role: rack, index: [3, 0]}
      for: 3.973s
      direction: to_switch
    - at: 2.423s
      action: pause
      target: {role: switch, rack: 0}
      for: 7.087s
      repeat: 2
      every: 20.945s
    - at: 2.581s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 5.029s
      repeat: 4
      every: 3.439s
      direction: to_rack
    - at: 2.855s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1]}
      for: 2.901s
      direction: to_rack
    - at: 2.978s
      action: kill
      target: {role: any, count: 1}
      for: 5.222s
      disk: corrupt
    - at: 3.418s
      action: pause
      target: {role: any, index: [3]}
      for: 6.22s
    - at: 3.441s
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 2.23s
      disk: old
    - at: 3.458s
      action: pause
      target: {role: switch, index: [4, 1]}
      for: 6.901s
    - at: 3.64s
      action: partition
      target: {role: reflector}
      for: 966ms
      plane: all
      one_way: true
    - at: 5.206s
      action: kill
      target: {role: any, index: [2]}
      for: 4.357s
      disk: corrupt
    - at: 5.688s
      action: partition
      target: {role: any, site: 1}
      for: 813ms
      from: {role: any, site: 1}
      plane: all
    - at: 5.879s
      action: kill
      target: {role: any, site: 0}
      for: 27ms
      disk: old
    - at: 6.018s
      action: pause
      target: {role: any, rack: 0}
      for: 51ms
    - at: 6.03s
      action: impair
      target: {role: reflector}
      for: 988ms
      reorder: 0.05
    - at: 6.084s
      action: clock_skew
      target: {role: reflector}
      for: 730ms
      offset: -11h38m52.79s
    - at: 6.12s
      action: kill
      target: {role: reflector, index: [0]}
      for: 2.84s
      repeat: 4
      every: 2.374s
      disk: keep
    - at: 6.121s
      action: impair
      target: {role: reflector, site: 0}
      for: 3.598s
      delay: 7ms
      jitter: 241ms
      loss: 0.05
    - at: 6.541s
      action: partition
      target: {role: reflector, index: [5, 2]}
      for: 999ms
      from: {role: switch, rack: 0}
      plane: data
    - at: 6.975s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 3.434s
      direction: to_rack
    - at: 6.98s
      action: pause
      target: {role: switch, rack: 0}
      for: 5.127s
      repeat: 3
      every: 6.761s
    - at: 7.064s
      action: pause
      target: {role: reflector, index: [3]}
      for: 1.329s
      repeat: 4
      every: 1.163s
    - at: 7.099s
      action: partition
      target: {role: any, site: 1}
      for: 977ms
      plane: control
    - at: 7.194s
      action: pause
      target: {role: reflector, count: 2}
      for: 41ms
    - at: 8.089s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 895ms
      disk: corrupt
    - at: 8.305s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      for: 827ms
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 9.524s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 1.764s
    - at: 9.783s
      action: impair
      target: {role: reflector, index: [0]}
      for: 3.689s
      delay: 5ms
      jitter: 197ms
    - at: 9.992s
      action: link_down
      target: {role: link, rack: 3, index: [1]}
      for: 874ms
    - at: 10.204s
      action: partition
      target: {role: reflector, site: 1}
      for: 583ms
      from: {role: reflector}
      plane: data
      one_way: true
    - at: 10.316s
      action: partition
      target: {role: any, site: 0}
      for: 3.138s
      from: {role: switch, index: [1]}
      plane: data
    - at: 11.098s
      action: impair
      target: {role: reflector, rack: 0}
      for: 503ms
      repeat: 3
      every: 259ms
      jitter: 14ms
      loss: 0.2
      reorder: 0.05
    - at: 11.153s
      action: partition
      target: {role: switch, count: 2}
      for: 172ms
      plane: data
    - at: 11.642s
      action: kill
      target: {role: reflector, index: [5]}
      for: 229ms
      repeat: 4
      every: 580ms
      disk: keep
    - at: 12.003s
      action: full_disk
      target: {role: reflector, index: [5, 2]}
      for: 2.548s
    - at: 12.048s
      action: partition
      target: {role: any, site: 1}
      for: 1.33s
      from: {role: reflector, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 12.073s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 675ms
      loss: 0.01
    - at: 12.441s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 2.947s
      direction: to_rack
    - at: 13.48s
      action: impair
      target: {role: switch, rack: 2, count: 1}
      for: 789ms
      repeat: 3
      every: 611ms
      jitter: 25ms
      loss: 1
    - at: 14.234s
      action: partition
      target: {role: switch, index: [4, 2]}
      for: 2.15s
      repeat: 3
      every: 2.075s
      from: {role: switch, count: 1}
      plane: control
    - at: 14.274s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 2.537s
      delay: 151ms
    - at: 14.275s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 5.256s
      repeat: 3
      every: 10.441s
      delay: 13ms
    - at: 14.582s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 838ms
      repeat: 3
      every: 2.218s
      moves_per_second: 20
    - at: 14.899s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 858ms
      disk: keep
    - at: 14.974s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 4.56s
      repeat: 2
      every: 2.785s
      disk: old
    - at: 15.349s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 2.313s
      offset: -2m15.777s
    - at: 15.66s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 19ms
      plane: all
      one_way: true
    - at: 16.069s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 5.727s
    - at: 16.819s
      action: pause
      target: {role: reflector, rack: 0}
      for: 153ms
    - at: 17.15s
      action: partition
      target: {role: any, site: 1}
      for: 5.477s
      repeat: 3
      every: 4.057s
      from: {role: switch, site: 1, count: 1}
      plane: control
    - at: 18.275s
      action: kill
      target: {role: reflector, rack: 0}
      for: 1.628s
      disk: old
    - at: 18.585s
      action: pause
      target: {role: switch, index: [4]}
      for: 589ms
    - at: 18.884s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 160ms
    - at: 19.175s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 3.143s
      from: {role: switch, count: 2}
      plane: control
      one_way: true
    - at: 19.601s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 3.126s
      from: {role: switch, rack: 0, count: 1}
      plane: all
    - at: 20.164s
      action: link_down
      target: {role: rack, rack: 1}
      for: 28ms
    - at: 20.205s
      action: partition
      target: {role: reflector, index: [2]}
      for: 1.034s
      plane: control
      one_way: true
    - at: 20.206s
      action: partition
      target: {role: any, rack: 5, count: 1}
      plane: control
      one_way: true
    - at: 20.214s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 1.57s
      repeat: 2
      every: 4.173s
      disk: corrupt
    - at: 20.215s
      action: partition
      target: {role: reflector}
      for: 697ms
      from: {role: reflector, rack: 0, count: 1}
      plane: data
    - at: 20.254s
      action: drain
      target: {role: switch, count: 1}
      for: 4.465s
      repeat: 4
      every: 4.942s
    - at: 20.289s
      action: pause
      target: {role: switch, rack: 0}
      for: 2.859s
    - at: 21.24s
      action: kill
      target: {role: any, index: [5]}
      for: 5.109s
      disk: old
    - at: 21.258s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 726ms
      repeat: 4
      every: 808ms
      moves_per_second: 1000
    - at: 21.498s
      action: impair
      target: {role: any, index: [4]}
      for: 2.109s
      delay: 144ms
      jitter: 79ms
      loss: 0.2
      reorder: 0.05
    - at: 21.506s
      action: impair
      target: {role: switch, rack: 0}
      loss: 0.05
      reorder: 0.5
    - at: 21.784s
      action: kill
      target: {role: reflector, count: 2}
      for: 24ms
      disk: old
    - at: 21.826s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 1.659s
    - at: 21.948s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 22.321s
      action: kill
      target: {role: switch, index: [1]}
      for: 4.335s
      disk: keep
    - at: 22.646s
      action: pause
      target: {role: switch, site: 1, count: 2}
      for: 23ms
    - at: 22.673s
      action: impair
      target: {role: reflector}
      for: 2.32s
      repeat: 4
      every: 4.665s
      jitter: 58ms
      loss: 1
      reorder: 0.05
    - at: 22.773s
      action: kill
      target: {role: switch, rack: 0, df: true}
      disk: corrupt
    - at: 22.935s
      action: pause
      target: {role: reflector, index: [0, 3]}
      for: 55ms
      repeat: 2
      every: 61ms
    - at: 23.499s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 936ms
      plane: control
      one_way: true
    - at: 23.508s
      action: link_down
      target: {role: link, rack: 0, index: [1, 0]}
      for: 6.522s
    - at: 23.51s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 18ms
      direction: to_switch
    - at: 23.711s
      action: partition
      target: {role: any, site: 1}
      from: {role: reflector, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 24.364s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 2.926s
      offset: -12m10.586s
    - at: 24.365s
      action: partition
      target: {role: any, index: [4, 5]}
      for: 2.58s
      from: {role: reflector, rack: 0}
      plane: data
    - at: 24.589s
      action: slow_disk
      target: {role: reflector}
      for: 6.987s
      repeat: 2
      every: 12.376s
      delay: 11ms
    - at: 27.527s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 4.791s
      disk: old
