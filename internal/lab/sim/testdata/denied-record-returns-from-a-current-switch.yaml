# A rack denies an old record, and a paused switch then returns with the same record or the next stay.
seed: 300000249
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 10
    links_per_rack: [1, 4]
    segments: 18
    vms: 72
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    address_timeout: 5m0s
    tombstone_retention: 1.068s
    segment_hold_down: 162ms
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.1
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.635s
      action: partition
      target: {role: switch, rack: 3}
      for: 4.34s
      plane: all
      one_way: true
    - at: 1.886s
      action: impair
      target: {role: any, index: [0]}
      for: 2.945s
      jitter: 101ms
    - at: 1.93s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 3.057s
      jitter: 117ms
    - at: 2.002s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 48ms
    - at: 2.906s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 81ms
    - at: 2.96s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 288ms
    - at: 3.316s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 3.528s
      disk: corrupt
    - at: 3.34s
      action: pause
      target: {role: any, index: [0]}
      for: 7.227s
    - at: 4.377s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 303ms
      repeat: 2
      every: 695ms
      moves_per_second: 1000
    - at: 4.62s
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 548ms
      disk: old
    - at: 4.624s
      action: pause
      target: {role: any, rack: 9, count: 1}
      for: 1.221s
    - at: 4.744s
      action: clock_skew
      target: {role: reflector}
      for: 524ms
      offset: -34m45.303s
    - at: 5.52s
      action: pause
      target: {role: switch, rack: 0}
      for: 691ms
    - at: 5.698s
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 37ms
      repeat: 3
      every: 25ms
      disk: old
    - at: 6.349s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 2.622s
      jitter: 17ms
      loss: 1
    - at: 6.854s
      action: kill
      target: {role: switch, index: [2, 5]}
      for: 2.546s
      disk: old
    - at: 7.644s
      action: pause
      target: {role: switch, count: 2}
      for: 5.559s
      repeat: 3
      every: 6.496s
    - at: 7.74s
      action: partition
      target: {role: switch, rack: 9}
      for: 809ms
      repeat: 2
      every: 2.109s
      from: {role: switch, rack: 9, count: 1}
      plane: control
    - at: 7.935s
      action: kill
      target: {role: any, rack: 5}
      for: 606ms
      disk: old
    - at: 7.949s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 197ms
      from: {role: reflector, count: 1}
      plane: all
      one_way: true
    - at: 8.434s
      action: drain
      target: {role: switch, count: 1}
      for: 1.198s
    - at: 8.529s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 4.865s
      disk: old
    - at: 8.551s
      action: partition
      target: {role: switch, rack: 9, df: true}
      for: 5.474s
      plane: all
      one_way: true
    - at: 9.345s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 6.713s
    - at: 9.521s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 568ms
      direction: to_rack
    - at: 10.668s
      action: pause
      target: {role: switch, rack: 6, count: 1}
      for: 2.686s
      repeat: 2
      every: 1.422s
    - at: 10.701s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 544ms
      moves_per_second: 1000
    - at: 11.775s
      action: full_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 5.254s
    - at: 12.377s
      action: pause
      target: {role: reflector, count: 1}
      for: 679ms
      repeat: 3
      every: 1.666s
    - at: 12.902s
      action: clock_skew
      target: {role: switch, index: [3]}
      for: 630ms
      repeat: 3
      every: 998ms
      offset: -18m49.752s
    - at: 12.96s
      action: impair
      target: {role: link, count: 1}
      for: 501ms
      jitter: 57ms
      loss: 1
    - at: 13.203s
      action: link_down
      target: {role: link, rack: 1, df: true}
      for: 1.547s
    - at: 13.207s
      action: impair
      target: {role: any, site: 0}
      for: 2.327s
      jitter: 2ms
      loss: 0.01
      reorder: 0.5
    - at: 13.321s
      action: clock_skew
      target: {role: switch, index: [3]}
      for: 770ms
      offset: -8h52m20.009s
    - at: 13.462s
      action: slow_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 7.464s
      repeat: 3
      every: 7.589s
      delay: 267ms
    - at: 14.046s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 20ms
      direction: both
    - at: 14.244s
      action: link_blackhole
      target: {role: link, rack: 6, index: [0]}
      for: 29ms
      repeat: 4
      every: 59ms
      direction: to_rack
    - at: 14.248s
      action: pause
      target: {role: any, rack: 6}
      for: 2.799s
    - at: 14.25s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 7.195s
      from: {role: reflector}
      plane: all
      one_way: true
    - at: 14.302s
      action: impair
      target: {role: switch, index: [0, 2]}
      for: 1.241s
      repeat: 4
      every: 2.783s
      delay: 13ms
      loss: 0.5
    - at: 14.496s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 1.902s
    - at: 14.504s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 4.493s
      from: {role: reflector, index: [0]}
      plane: data
    - at: 14.895s
      action: link_blackhole
      target: {role: rack, rack: 9}
      for: 1.212s
      direction: to_switch
    - at: 15.028s
      action: partition
      target: {role: switch, rack: 6, count: 1}
      for: 817ms
      plane: control
    - at: 15.062s
      action: kill
      target: {role: switch, rack: 6, count: 1}
      for: 3.12s
      disk: old
    - at: 16.992s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 3.311s
    - at: 17.202s
      action: link_down
      target: {role: switch, index: [3, 4]}
      for: 880ms
    - at: 17.297s
      action: kill
      target: {role: switch, site: 0}
      for: 1.033s
      disk: keep
    - at: 18.032s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 6.974s
    - at: 18.758s
      action: pause
      target: {role: switch, count: 1}
      for: 4.694s
    - at: 18.851s
      action: kill
      target: {role: switch, count: 2}
      for: 6.61s
      disk: old
    - at: 18.894s
      action: partition
      target: {role: any, site: 0}
      for: 1.125s
      repeat: 3
      every: 568ms
      from: {role: switch, rack: 7, count: 1}
      plane: control
      one_way: true
    - at: 18.959s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 359ms
    - at: 19.329s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 6.882s
    - at: 21.124s
      action: evacuate
      target: {role: rack, rack: 9}
      for: 2.253s
      moves_per_second: 200
    - at: 21.245s
      action: link_down
      target: {role: link, rack: 7, index: [0]}
      for: 4.344s
    - at: 21.447s
      action: impair
      target: {role: reflector, index: [0]}
      for: 1.394s
      delay: 6ms
      jitter: 48ms
      loss: 1
    - at: 21.45s
      action: link_down
      target: {role: switch, site: 0}
      for: 534ms
      repeat: 4
      every: 400ms
    - at: 21.541s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 1.33s
      direction: to_rack
    - at: 22.273s
      action: full_disk
      target: {role: reflector, index: [0]}
      for: 5.022s
    - at: 22.494s
      action: link_blackhole
      target: {role: link, rack: 1, df: true}
      for: 1.598s
      direction: to_rack
    - at: 23.555s
      action: kill
      target: {role: any, site: 0}
      for: 625ms
      disk: keep
    - at: 23.956s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 38ms
      from: {role: reflector, site: 0, count: 1}
      plane: all
    - at: 24.812s
      action: kill
      target: {role: switch, index: [3, 4]}
      for: 13ms
      disk: old
    - at: 25.254s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 873ms
      plane: data
      one_way: true
    - at: 25.437s
      action: partition
      target: {role: any, site: 0}
      for: 2.356s
      plane: all
      one_way: true
    - at: 28.161s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 122ms
    - at: 28.302s
      action: kill
      target: {role: reflector}
      for: 2.763s
      disk: empty
    - at: 28.457s
      action: partition
      target: {role: reflector, index: [0]}
      for: 118ms
      plane: data
    - at: 28.71s
      action: pause
      target: {role: switch, rack: 7, count: 1}
      for: 4.191s
    - at: 28.711s
      action: partition
      target: {role: reflector}
      for: 2.518s
      plane: data
    - at: 28.714s
      action: partition
      target: {role: any, site: 0}
      for: 2.127s
      from: {role: any, rack: 7, count: 1}
      plane: control
      one_way: true
    - at: 28.724s
      action: link_down
      target: {role: link, rack: 6, index: [0]}
      for: 3.267s
    - at: 28.967s
      action: partition
      target: {role: any, site: 0}
      for: 49ms
      plane: control
      one_way: true
    - at: 29.024s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 3.906s
      repeat: 4
      every: 6.547s
      disk: empty
    - at: 29.377s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 113ms
      repeat: 2
      every: 317ms
    - at: 30.166s
      action: kill
      target: {role: reflector, count: 1}
      for: 86ms
      disk: keep
    - at: 30.275s
      action: link_blackhole
      target: {role: rack, site: 0, count: 2}
      for: 171ms
      direction: to_switch
    - at: 30.364s
      action: kill
      target: {role: reflector, site: 0}
      for: 894ms
      disk: keep
    - at: 30.631s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 37ms
    - at: 31.996s
      action: kill
      target: {role: switch, index: [5]}
      for: 2.426s
      repeat: 3
      every: 6.684s
      disk: corrupt
    - at: 32.177s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.262s
    - at: 32.915s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 7.55s
    - at: 32.916s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 7.352s
      moves_per_second: 20
    - at: 32.923s
      action: pause
      target: {role: reflector, rack: 7}
      for: 7.388s
    - at: 33.538s
      action: pause
      target: {role: reflector, count: 1}
      for: 96ms
    - at: 33.547s
      action: partition
      target: {role: reflector, rack: 7}
      for: 652ms
      plane: control
      one_way: true
    - at: 33.624s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.339s
      repeat: 3
      every: 2.103s
      disk: keep
    - at: 33.949s
      action: link_down
      target: {role: switch, index: [4, 1]}
      for: 755ms
    - at: 34.829s
      action: evacuate
      target: {role: rack, rack: 9}
      moves_per_second: 1000
    - at: 34.921s
      action: pause
      target: {role: switch, rack: 9}
      for: 6.149s
    - at: 34.929s
      action: impair
      target: {role: switch, count: 1}
      for: 653ms
      delay: 60ms
      jitter: 2ms
    - at: 35.095s
      action: evacuate
      target: {role: rack, rack: 9}
      for: 1.303s
      moves_per_second: 20
    - at: 35.24s
      action: link_down
      target: {role: link, rack: 6, df: true}
      for: 1.435s
    - at: 36.341s
      action: kill
      target: {role: switch, rack: 8, df: true}
      for: 5.032s
      repeat: 2
      every: 3.087s
      disk: old
    - at: 37.485s
      action: link_down
      target: {role: link, count: 1}
    - at: 37.791s
      action: link_down
      target: {role: link, count: 1}
      for: 981ms
      repeat: 4
      every: 1.874s
    - at: 37.862s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 1.742s
      direction: to_switch
    - at: 38.647s
      action: impair
      target: {role: switch, rack: 6, count: 1}
      for: 3.945s
      delay: 46ms
      jitter: 63ms
    - at: 38.754s
      action: impair
      target: {role: switch, rack: 9, df: true}
      jitter: 15ms
      reorder: 0.05
    - at: 38.754s
      action: impair
      target: {role: reflector, index: [0]}
      for: 12ms
      jitter: 101ms
      loss: 0.05
      reorder: 0.5
    - at: 38.912s
      action: pause
      target: {role: reflector, index: [0]}
      for: 642ms
