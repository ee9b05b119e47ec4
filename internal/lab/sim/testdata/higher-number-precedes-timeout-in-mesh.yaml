seed: 84006686
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 4]
    segments: 9
    vms: 48
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 12}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 4.51s
    tombstone_retention: 10m0s
    segment_hold_down: 77ms
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 251ms
      action: full_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 1.253s
      repeat: 2
      every: 2.235s
    - at: 347ms
      action: partition
      target: {role: switch, rack: 4}
      for: 5.688s
      from: {role: reflector, rack: 4}
      plane: data
      one_way: true
    - at: 638ms
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 765ms
      from: {role: reflector, rack: 1, count: 1}
      plane: control
    - at: 777ms
      action: link_down
      target: {role: link, rack: 1, index: [1]}
      for: 6.027s
      repeat: 2
      every: 8.465s
    - at: 1.438s
      action: link_down
      target: {role: link, count: 2}
      for: 913ms
      repeat: 2
      every: 995ms
    - at: 1.665s
      action: pause
      target: {role: any, count: 2}
      for: 2.172s
      repeat: 4
      every: 2.903s
    - at: 2.141s
      action: partition
      target: {role: any, site: 0}
      for: 385ms
      from: {role: any, rack: 0, count: 1}
      plane: control
    - at: 2.172s
      action: partition
      target: {role: reflector, count: 1}
      for: 765ms
      plane: control
      one_way: true
    - at: 2.932s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 17ms
    - at: 3.186s
      action: link_blackhole
      target: {role: link, count: 2}
      for: 1.072s
      direction: both
    - at: 3.57s
      action: full_disk
      target: {role: reflector, index: [0]}
      for: 5.978s
      repeat: 3
      every: 6.889s
    - at: 3.621s
      action: kill
      target: {role: any, rack: 4, count: 1}
      for: 4.567s
      disk: corrupt
    - at: 3.779s
      action: pause
      target: {role: reflector, site: 1, count: 2}
      for: 1.955s
      repeat: 4
      every: 1.448s
    - at: 3.784s
      action: clock_skew
      target: {role: switch, index: [1]}
      for: 10ms
      offset: -7m19.958s
    - at: 3.81s
      action: impair
      target: {role: rack, count: 1}
      for: 4.7s
      delay: 9ms
      jitter: 41ms
      loss: 0.2
    - at: 3.958s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 1.41s
      delay: 1.294s
    - at: 5.628s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.376s
      direction: to_switch
    - at: 6.574s
      action: link_blackhole
      target: {role: link, rack: 1}
      for: 6.495s
      direction: both
    - at: 6.609s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.692s
      moves_per_second: 20
    - at: 7.702s
      action: kill
      target: {role: switch, index: [3, 1]}
      for: 11ms
      disk: keep
    - at: 7.821s
      action: drain
      target: {role: switch, index: [1]}
      for: 1.095s
      repeat: 4
      every: 3.205s
    - at: 8.542s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 2.515s
      delay: 199ms
    - at: 9.27s
      action: slow_disk
      target: {role: reflector, site: 1, count: 2}
      for: 626ms
      delay: 13ms
    - at: 9.377s
      action: full_disk
      target: {role: reflector, index: [0, 3]}
      for: 530ms
    - at: 9.378s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 1.481s
      disk: keep
    - at: 9.378s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.883s
      repeat: 3
      every: 4.356s
      direction: to_switch
    - at: 9.502s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 2.806s
      plane: control
      one_way: true
    - at: 9.572s
      action: partition
      target: {role: reflector, count: 1}
      for: 6.338s
      plane: control
    - at: 9.715s
      action: partition
      target: {role: switch, count: 2}
      for: 2.568s
      plane: data
      one_way: true
    - at: 10.103s
      action: link_down
      target: {role: rack, index: [5, 3]}
      for: 3.47s
    - at: 10.748s
      action: clock_skew
      target: {role: switch, rack: 1}
      for: 100ms
      repeat: 3
      every: 174ms
      offset: -1m21.664s
    - at: 11.315s
      action: partition
      target: {role: any, site: 0}
      for: 20ms
      plane: control
    - at: 12.265s
      action: full_disk
      target: {role: reflector, rack: 1}
      for: 6.529s
    - at: 13.084s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 499ms
      moves_per_second: 20
    - at: 14.191s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 7.911s
    - at: 15.366s
      action: link_down
      target: {role: link, count: 1}
      for: 615ms
    - at: 15.925s
      action: kill
      target: {role: reflector, site: 0}
      for: 3.949s
      disk: keep
    - at: 16.34s
      action: impair
      target: {role: link, count: 2}
      for: 1.24s
      jitter: 15ms
      loss: 1
    - at: 16.898s
      action: impair
      target: {role: any, site: 1, count: 2}
      for: 5.739s
      loss: 0.2
      reorder: 0.05
    - at: 16.9s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 7.201s
      repeat: 2
      every: 10.761s
      direction: to_switch
    - at: 16.934s
      action: impair
      target: {role: switch, index: [2]}
      for: 5.112s
      delay: 39ms
      jitter: 87ms
      reorder: 0.05
    - at: 16.934s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 995ms
    - at: 16.963s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 26ms
      moves_per_second: 1000
    - at: 16.975s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 3.028s
    - at: 16.987s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 21ms
    - at: 17.624s
      action: kill
      target: {role: switch, rack: 2}
      for: 3.331s
      disk: keep
    - at: 19.378s
      action: pause
      target: {role: any, site: 1}
      for: 2.807s
    - at: 19.416s
      action: partition
      target: {role: switch, index: [3, 1]}
      for: 56ms
      from: {role: switch, rack: 1, df: true}
      plane: all
    - at: 19.458s
      action: partition
      target: {role: reflector, index: [1, 3]}
      for: 794ms
      plane: control
      one_way: true
    - at: 19.694s
      action: link_down
      target: {role: link, rack: 2, index: [0, 1]}
      for: 4.441s
    - at: 19.694s
      action: kill
      target: {role: reflector}
      for: 1.611s
      disk: corrupt
    - at: 19.891s
      action: impair
      target: {role: switch, index: [3, 1]}
      for: 6.74s
      delay: 44ms
      jitter: 73ms
      loss: 0.2
    - at: 20.208s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 1.417s
      moves_per_second: 1000
    - at: 20.231s
      action: pause
      target: {role: reflector, count: 2}
      for: 641ms
    - at: 20.444s
      action: slow_disk
      target: {role: reflector, index: [3, 2]}
      for: 890ms
      delay: 47ms
    - at: 20.503s
      action: pause
      target: {role: reflector, count: 2}
      for: 4.629s
    - at: 20.875s
      action: pause
      target: {role: reflector, index: [0, 1]}
      for: 4.732s
    - at: 21.013s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 16ms
      disk: old
    - at: 21.344s
      action: partition
      target: {role: switch, index: [3, 2]}
      for: 1.149s
      plane: control
      one_way: true
    - at: 21.407s
      action: link_down
      target: {role: rack, rack: 1, count: 1}
      for: 1.953s
    - at: 21.786s
      action: pause
      target: {role: reflector}
      for: 866ms
    - at: 22.103s
      action: impair
      target: {role: reflector, rack: 1, count: 1}
      for: 851ms
      delay: 21ms
      jitter: 4ms
      loss: 0.01
      reorder: 0.05
    - at: 22.109s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 2.344s
    - at: 22.354s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 62ms
      disk: empty
    - at: 23.041s
      action: pause
      target: {role: switch, count: 2}
      for: 4.306s
    - at: 23.965s
      action: link_down
      target: {role: rack, count: 1}
      for: 520ms
    - at: 25.491s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 3.029s
      delay: 14ms
      reorder: 0.5
    - at: 27.463s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 693ms
      direction: to_switch
    - at: 28.394s
      action: pause
      target: {role: reflector, site: 1, count: 2}
      for: 563ms
    - at: 29.259s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 240ms
      disk: keep
    - at: 29.785s
      action: link_blackhole
      target: {role: link, rack: 2, index: [0]}
      for: 873ms
      repeat: 2
      every: 2.187s
      direction: to_switch
    - at: 30.159s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 6.132s
    - at: 30.159s
      action: impair
      target: {role: switch, rack: 1}
      loss: 0.01
    - at: 30.177s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.754s
      repeat: 2
      every: 3.405s
      moves_per_second: 200
    - at: 30.178s
      action: link_blackhole
      target: {role: rack, rack: 1, count: 1}
      for: 1.779s
      direction: both
    - at: 31.398s
      action: pause
      target: {role: switch, index: [1, 2]}
      for: 826ms
    - at: 31.425s
      action: full_disk
      target: {role: reflector, site: 1, count: 1}
      for: 1.251s
    - at: 32.537s
      action: link_blackhole
      target: {role: link, site: 1}
      direction: to_rack
    - at: 33.406s
      action: link_blackhole
      target: {role: rack, rack: 1, count: 1}
      for: 365ms
      direction: to_rack
    - at: 33.406s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 157ms
    - at: 33.43s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 619ms
      repeat: 2
      every: 1.47s
      disk: empty
    - at: 33.437s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 3.241s
      moves_per_second: 200
