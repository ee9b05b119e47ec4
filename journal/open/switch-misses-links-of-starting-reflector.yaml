# A reflector omits the working links from its answer to a switch, and serves by its first status. A switch that does not ask again
# has final_mismatches in timing stream 0.
seed: 192
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 5
    racks: 6
    links_per_rack: [2, 4]
    segments: 12
    vms: 50
    segment_size_zipf: 0.8
    segments_per_network: [2, 2]
    large_racks: {count: 1, vms: 12}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 2.511s
    recovery_timeout: 3s
load:
    duration: 22s
    moves_per_second: 6
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 5
    routed_unicast: 0.5
faults:
    - at: 1.072s
      action: full_disk
      target: {role: reflector}
      for: 7.422s
    - at: 1.719s
      action: partition
      target: {role: any, site: 0}
      for: 537ms
      plane: control
    - at: 2.119s
      action: pause
      target: {role: switch, rack: 0}
      for: 575ms
    - at: 2.56s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 628ms
      moves_per_second: 1000
    - at: 2.628s
      action: impair
      target: {role: rack, rack: 2, count: 1}
      for: 4.546s
      jitter: 104ms
      loss: 0.2
    - at: 2.687s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 564ms
      direction: to_rack
    - at: 2.788s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.172s
      disk: keep
    - at: 2.792s
      action: pause
      target: {role: any, index: [0]}
      for: 1.867s
    - at: 3.255s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 565ms
      plane: data
    - at: 3.601s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 3.224s
      delay: 56ms
    - at: 4.652s
      action: link_down
      target: {role: link, site: 0, count: 2}
      for: 7.361s
    - at: 4.663s
      action: partition
      target: {role: reflector, rack: 0}
      for: 983ms
      plane: all
      one_way: true
    - at: 4.705s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.065s
    - at: 5.389s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 44ms
      repeat: 4
      every: 47ms
      disk: old
    - at: 5.733s
      action: pause
      target: {role: switch, rack: 0}
      for: 1.176s
    - at: 5.876s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 19ms
      direction: both
    - at: 5.889s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 7.15s
      repeat: 3
      every: 6.633s
    - at: 6.05s
      action: kill
      target: {role: switch, index: [2]}
      for: 618ms
      repeat: 2
      every: 1.096s
      disk: corrupt
    - at: 7.382s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 2.428s
    - at: 7.393s
      action: link_blackhole
      target: {role: switch, site: 0, count: 2}
      for: 7.831s
      direction: both
    - at: 7.42s
      action: pause
      target: {role: switch, rack: 0}
      for: 695ms
    - at: 7.503s
      action: link_down
      target: {role: link, rack: 5, index: [1]}
      for: 7.192s
    - at: 7.526s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 7.917s
      direction: to_switch
    - at: 7.853s
      action: link_down
      target: {role: rack, rack: 2}
      for: 4.922s
    - at: 8.038s
      action: clock_skew
      target: {role: rack, count: 2}
      for: 37ms
      offset: -1h49m13.158s
    - at: 8.075s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 1.403s
      repeat: 2
      every: 1.779s
    - at: 8.114s
      action: link_down
      target: {role: link, rack: 0}
      for: 11ms
    - at: 8.347s
      action: kill
      target: {role: switch, rack: 0}
      for: 4.355s
      disk: corrupt
    - at: 8.4s
      action: kill
      target: {role: any, index: [0]}
      for: 4.693s
      disk: corrupt
    - at: 8.491s
      action: link_down
      target: {role: link, rack: 0}
      for: 2.513s
    - at: 9.792s
      action: link_blackhole
      target: {role: switch, index: [0, 4]}
      for: 20ms
      direction: both
    - at: 10.618s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 1.485s
      from: {role: reflector, site: 0, count: 1}
      plane: data
    - at: 10.638s
      action: drain
      target: {role: switch, index: [3, 0]}
      for: 5.406s
      repeat: 4
      every: 8.466s
    - at: 11.005s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 479ms
      disk: empty
    - at: 11.048s
      action: partition
      target: {role: any, site: 0}
      for: 892ms
      plane: control
    - at: 11.936s
      action: link_down
      target: {role: link, site: 0, count: 2}
      for: 525ms
    - at: 11.973s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 844ms
      direction: to_rack
    - at: 12.026s
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.368s
    - at: 12.088s
      action: partition
      target: {role: reflector, rack: 2}
      for: 87ms
      plane: all
    - at: 12.726s
      action: impair
      target: {role: switch, rack: 5, df: true}
      for: 644ms
      loss: 0.01
      reorder: 0.05
    - at: 12.726s
      action: kill
      target: {role: any, site: 0}
      for: 1.335s
      disk: keep
    - at: 12.728s
      action: link_blackhole
      target: {role: link, rack: 5, index: [0]}
      for: 3.409s
      direction: to_rack
    - at: 12.73s
      action: partition
      target: {role: any, site: 0}
      for: 5.212s
      plane: all
    - at: 12.756s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 1.384s
      repeat: 2
      every: 1.995s
    - at: 12.766s
      action: impair
      target: {role: rack, rack: 5, count: 1}
      for: 1.651s
      delay: 29ms
      jitter: 5ms
      loss: 0.5
      reorder: 0.5
    - at: 12.77s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 3.359s
      plane: control
      one_way: true
    - at: 12.817s
      action: kill
      target: {role: reflector, rack: 1}
      for: 260ms
      disk: old
    - at: 12.969s
      action: clock_skew
      target: {role: rack, rack: 0, count: 1}
      for: 1.19s
      repeat: 4
      every: 1.034s
      offset: 6h14m6.867s
    - at: 13.64s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 16ms
      repeat: 2
      every: 18ms
    - at: 15.197s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 651ms
      repeat: 2
      every: 393ms
      delay: 21ms
    - at: 15.722s
      action: impair
      target: {role: link, rack: 0, count: 1}
      for: 3.413s
      loss: 0.01
    - at: 16.531s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 95ms
      repeat: 4
      every: 119ms
    - at: 16.687s
      action: kill
      target: {role: reflector, index: [0]}
      for: 1.023s
      disk: old
    - at: 16.819s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 1.155s
      moves_per_second: 200
    - at: 16.955s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 1.074s
      from: {role: reflector, rack: 5, count: 1}
      plane: all
      one_way: true
    - at: 17.182s
      action: kill
      target: {role: reflector}
      for: 3.709s
      disk: keep
    - at: 17.24s
      action: impair
      target: {role: reflector, count: 1}
      for: 379ms
      repeat: 4
      every: 604ms
      delay: 16ms
      loss: 0.2
      reorder: 0.5
    - at: 17.423s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 5.894s
      disk: empty
    - at: 18.024s
      action: link_down
      target: {role: link, rack: 2, index: [1]}
      for: 1.728s
    - at: 18.278s
      action: link_down
      target: {role: link, rack: 5}
    - at: 18.307s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 35ms
      moves_per_second: 200
    - at: 18.45s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      from: {role: switch, site: 0, count: 2}
      plane: control
      one_way: true
    - at: 18.769s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 5.863s
      disk: keep
    - at: 18.818s
      action: impair
      target: {role: link, count: 2}
      for: 2.084s
      repeat: 4
      every: 5.952s
      reorder: 0.05
    - at: 19.666s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 598ms
      delay: 748ms
    - at: 19.704s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 992ms
      repeat: 3
      every: 910ms
    - at: 20.325s
      action: kill
      target: {role: switch, index: [3, 0]}
      for: 4.268s
      disk: corrupt
    - at: 20.367s
      action: impair
      target: {role: switch, count: 2}
      for: 7.335s
      repeat: 4
      every: 13.505s
      jitter: 15ms
    - at: 20.516s
      action: clock_skew
      target: {role: switch, index: [0]}
      for: 428ms
      repeat: 3
      every: 394ms
      offset: 15.261s
    - at: 20.625s
      action: partition
      target: {role: any, site: 0}
      for: 1.2s
      from: {role: reflector, rack: 4}
      plane: data
    - at: 20.858s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 702ms
      delay: 11ms
    - at: 20.86s
      action: clock_skew
      target: {role: any, rack: 2}
      offset: 2h2m7.431s
    - at: 20.933s
      action: link_blackhole
      target: {role: switch, rack: 2, count: 1}
      for: 1.386s
      direction: both
    - at: 21.092s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 1.259s
      direction: to_switch
    - at: 21.574s
      action: partition
      target: {role: reflector, rack: 0}
      for: 3.037s
      plane: all
    - at: 21.909s
      action: link_down
      target: {role: rack, index: [4]}
      for: 153ms
