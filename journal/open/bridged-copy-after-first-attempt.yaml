seed: 84001558
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 11
    vms: 138
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 34}
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 26
    cross_site_moves: 0.5
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 24ms
      action: clock_skew
      target: {role: rack, index: [5]}
      for: 4.818s
      offset: -45.709s
    - at: 647ms
      action: clock_skew
      target: {role: any, rack: 6, count: 1}
      for: 1.716s
      offset: -26ms
    - at: 665ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 601ms
      moves_per_second: 200
    - at: 721ms
      action: pause
      target: {role: reflector, index: [3]}
      for: 2.861s
    - at: 2.397s
      action: clock_skew
      target: {role: reflector, rack: 8, count: 1}
      for: 2.329s
      offset: -10m16.945s
    - at: 2.469s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 226ms
    - at: 2.884s
      action: pause
      target: {role: switch, rack: 6, count: 1}
      for: 5.349s
    - at: 2.914s
      action: slow_disk
      target: {role: reflector}
      for: 5.704s
      delay: 799ms
    - at: 3.106s
      action: link_down
      target: {role: link, rack: 0}
      for: 4.104s
      repeat: 3
      every: 3.762s
    - at: 3.467s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 2.467s
      repeat: 2
      every: 6.118s
      direction: to_rack
    - at: 3.82s
      action: partition
      target: {role: any, index: [4]}
      for: 7.757s
      plane: all
    - at: 3.86s
      action: kill
      target: {role: any, count: 2}
      for: 6.035s
      disk: keep
    - at: 4.343s
      action: kill
      target: {role: switch, count: 1}
      for: 7.005s
      repeat: 2
      every: 3.542s
      disk: corrupt
    - at: 4.846s
      action: partition
      target: {role: reflector, rack: 5, count: 1}
      for: 1.539s
      repeat: 4
      every: 3.359s
      plane: control
    - at: 5.081s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 2.783s
      repeat: 4
      every: 1.915s
      disk: old
    - at: 5.447s
      action: link_down
      target: {role: rack, count: 2}
      for: 4.508s
      repeat: 4
      every: 3.113s
    - at: 5.482s
      action: impair
      target: {role: reflector}
      for: 1.71s
      reorder: 0.5
    - at: 5.644s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 6.148s
      repeat: 3
      every: 3.435s
      plane: data
    - at: 5.72s
      action: pause
      target: {role: reflector, site: 2, count: 1}
      for: 354ms
    - at: 5.772s
      action: link_down
      target: {role: link, rack: 2, index: [0]}
      for: 2.534s
    - at: 6.108s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 3.056s
      repeat: 3
      every: 2.957s
      direction: to_switch
    - at: 7.193s
      action: partition
      target: {role: switch, site: 2, count: 1}
      for: 684ms
      plane: data
    - at: 7.762s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 2.39s
      moves_per_second: 20
    - at: 7.924s
      action: link_blackhole
      target: {role: rack, rack: 6}
      for: 2.986s
      direction: to_switch
    - at: 8.505s
      action: partition
      target: {role: any, rack: 7, count: 1}
      for: 6.293s
      plane: control
    - at: 8.573s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 7.486s
    - at: 8.804s
      action: drain
      target: {role: switch, rack: 5, count: 1}
      for: 102ms
      repeat: 4
      every: 78ms
    - at: 9.479s
      action: impair
      target: {role: switch, count: 1}
      for: 285ms
      loss: 0.05
      reorder: 0.5
    - at: 10.751s
      action: partition
      target: {role: any, site: 0}
      for: 3.216s
      from: {role: switch, count: 1}
      plane: control
    - at: 10.975s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 1.068s
      plane: control
    - at: 11.01s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 726ms
    - at: 11.204s
      action: pause
      target: {role: switch, rack: 6}
      for: 542ms
    - at: 11.366s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 2.398s
    - at: 11.369s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 876ms
      delay: 22ms
    - at: 11.584s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 301ms
      disk: old
    - at: 11.59s
      action: partition
      target: {role: any, rack: 2}
      for: 900ms
      plane: all
    - at: 11.744s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 7.426s
      repeat: 3
      every: 7.995s
      moves_per_second: 200
    - at: 11.749s
      action: partition
      target: {role: any, site: 1}
      for: 1.622s
      from: {role: switch, index: [4, 1]}
      plane: control
    - at: 11.752s
      action: kill
      target: {role: switch, count: 2}
      for: 2.42s
      disk: old
    - at: 11.792s
      action: partition
      target: {role: switch, index: [1, 4]}
      for: 1.357s
      repeat: 4
      every: 3.045s
      plane: all
      one_way: true
    - at: 11.893s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 3.364s
      repeat: 3
      every: 3.255s
    - at: 12.042s
      action: drain
      target: {role: switch, index: [2, 3]}
      for: 2.338s
    - at: 12.08s
      action: clock_skew
      target: {role: rack, index: [5, 2]}
      for: 14ms
      offset: -1.085s
    - at: 12.427s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 1.073s
      disk: keep
    - at: 12.429s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 1.877s
      repeat: 2
      every: 2.782s
      loss: 0.2
      reorder: 0.05
    - at: 13.422s
      action: impair
      target: {role: switch, rack: 6, df: true}
      for: 2.952s
      delay: 47ms
      loss: 0.01
      reorder: 0.5
    - at: 13.431s
      action: kill
      target: {role: any, rack: 2}
      for: 3.073s
      disk: empty
    - at: 13.523s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 3.46s
    - at: 14.047s
      action: link_down
      target: {role: switch, index: [1]}
      for: 589ms
    - at: 14.051s
      action: clock_skew
      target: {role: reflector, rack: 1, count: 1}
      for: 5.419s
      repeat: 4
      every: 4.397s
      offset: -2.215s
    - at: 14.289s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 3.762s
      from: {role: switch, rack: 5, count: 1}
      plane: all
    - at: 15.154s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.371s
      disk: old
    - at: 16.377s
      action: kill
      target: {role: switch, index: [1, 4]}
      for: 5.194s
      disk: keep
    - at: 16.377s
      action: kill
      target: {role: any, count: 2}
      for: 607ms
      repeat: 3
      every: 530ms
      disk: corrupt
    - at: 16.575s
      action: kill
      target: {role: reflector}
      for: 47ms
      disk: old
    - at: 17.542s
      action: pause
      target: {role: switch, count: 1}
      for: 531ms
    - at: 17.569s
      action: kill
      target: {role: any, count: 2}
      for: 2.001s
      disk: keep
    - at: 17.6s
      action: link_blackhole
      target: {role: link, rack: 5, index: [1, 0]}
      for: 41ms
      direction: to_switch
    - at: 17.6s
      action: link_blackhole
      target: {role: link, rack: 5, index: [0]}
      for: 1.5s
      direction: to_rack
    - at: 18.075s
      action: link_down
      target: {role: link, rack: 5, count: 1}
      for: 6.355s
    - at: 18.096s
      action: link_blackhole
      target: {role: link, rack: 7, index: [1, 0]}
      for: 6.367s
      direction: to_rack
    - at: 18.301s
      action: partition
      target: {role: reflector, count: 2}
      for: 998ms
      from: {role: switch, index: [4]}
      plane: all
    - at: 18.35s
      action: kill
      target: {role: reflector, count: 2}
      for: 2.09s
      disk: corrupt
    - at: 18.903s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 4.146s
    - at: 19.362s
      action: link_blackhole
      target: {role: rack, rack: 2}
      for: 6.315s
      direction: to_rack
    - at: 21.012s
      action: pause
      target: {role: switch, index: [0, 2]}
      for: 1.499s
    - at: 21.048s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 25ms
      disk: corrupt
    - at: 21.948s
      action: impair
      target: {role: switch, site: 2, count: 1}
      for: 1.554s
      delay: 6ms
      loss: 0.5
    - at: 22.043s
      action: link_down
      target: {role: rack, rack: 2, count: 1}
      for: 27ms
    - at: 22.232s
      action: partition
      target: {role: any, site: 1}
      for: 5.244s
      repeat: 4
      every: 6.902s
      from: {role: switch, rack: 0, df: true}
      plane: data
    - at: 22.232s
      action: kill
      target: {role: reflector, index: [0]}
      for: 3.998s
      disk: empty
    - at: 22.516s
      action: kill
      target: {role: switch, rack: 6, df: true}
      for: 1.338s
      disk: old
    - at: 23.278s
      action: partition
      target: {role: any, rack: 2}
      for: 2.651s
      from: {role: switch, rack: 0, df: true}
      plane: control
    - at: 23.502s
      action: full_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 152ms
    - at: 23.596s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.212s
      repeat: 4
      every: 2.997s
      moves_per_second: 200
    - at: 24.626s
      action: link_down
      target: {role: rack, count: 1}
      for: 897ms
      repeat: 3
      every: 1.202s
    - at: 24.779s
      action: partition
      target: {role: switch, index: [5]}
      for: 739ms
      from: {role: switch, rack: 0, count: 1}
      plane: control
    - at: 24.805s
      action: kill
      target: {role: switch, count: 1}
      for: 672ms
      disk: keep
    - at: 24.808s
      action: link_blackhole
      target: {role: switch, rack: 4, df: true}
      for: 999ms
      repeat: 2
      every: 2.376s
      direction: to_rack
    - at: 25.129s
      action: partition
      target: {role: any, site: 1}
      for: 2.738s
      from: {role: reflector, rack: 5, count: 1}
      plane: all
    - at: 25.132s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 7.554s
      delay: 10ms
    - at: 25.132s
      action: partition
      target: {role: any, site: 1}
      for: 5.822s
      from: {role: reflector}
      plane: all
    - at: 25.211s
      action: drain
      target: {role: switch, rack: 0}
      for: 1.873s
    - at: 25.52s
      action: kill
      target: {role: any, rack: 0}
      for: 889ms
      disk: corrupt
    - at: 25.567s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 288ms
    - at: 26.086s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 1.777s
    - at: 26.409s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 265ms
      moves_per_second: 20
    - at: 27.484s
      action: clock_skew
      target: {role: any, site: 0, count: 1}
      for: 834ms
      offset: -42ms
    - at: 27.871s
      action: drain
      target: {role: switch, index: [3, 1]}
      for: 15ms
    - at: 30.45s
      action: partition
      target: {role: reflector, rack: 0}
      for: 7.547s
      from: {role: reflector}
      plane: data
      one_way: true
    - at: 30.454s
      action: kill
      target: {role: any, count: 1}
      for: 549ms
      disk: keep
    - at: 30.74s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 1.082s
      moves_per_second: 1000
    - at: 30.745s
      action: kill
      target: {role: any, rack: 5}
      for: 4.871s
      disk: empty
    - at: 31.49s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 2.333s
    - at: 31.691s
      action: link_blackhole
      target: {role: link, rack: 0, index: [1]}
      for: 1.17s
      direction: to_rack
    - at: 31.838s
      action: pause
      target: {role: switch, count: 1}
      for: 2.861s
      repeat: 2
      every: 6.511s
    - at: 31.841s
      action: partition
      target: {role: any, site: 1}
      for: 798ms
      repeat: 4
      every: 2.066s
      plane: all
    - at: 31.912s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 19ms
      repeat: 3
      every: 18ms
      disk: old
    - at: 32.094s
      action: link_down
      target: {role: link, rack: 6, df: true}
      for: 6.528s
      repeat: 3
      every: 4.049s
    - at: 32.705s
      action: kill
      target: {role: reflector}
      for: 15ms
      disk: old
    - at: 32.921s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      disk: keep
    - at: 33.02s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 5.472s
      plane: all
      one_way: true
    - at: 33.306s
      action: partition
      target: {role: any, rack: 5}
      for: 1.319s
      repeat: 4
      every: 1.393s
      from: {role: switch, rack: 5, df: true}
      plane: all
      one_way: true
    - at: 33.578s
      action: pause
      target: {role: switch, count: 1}
      for: 5.824s
    - at: 33.827s
      action: kill
      target: {role: any, count: 1}
      for: 608ms
      disk: keep
    - at: 33.898s
      action: partition
      target: {role: switch, rack: 0}
      from: {role: switch, index: [2]}
      plane: data
    - at: 34.559s
      action: impair
      target: {role: switch, count: 1}
      for: 1.418s
      delay: 404ms
      reorder: 0.5
    - at: 35.017s
      action: slow_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 1.48s
      delay: 342ms
    - at: 35.086s
      action: slow_disk
      target: {role: reflector, site: 2, count: 1}
      for: 3.502s
      delay: 56ms
    - at: 35.433s
      action: link_down
      target: {role: link, rack: 2}
      for: 4.565s
      repeat: 2
      every: 4.633s
    - at: 35.516s
      action: clock_skew
      target: {role: any, index: [5, 1]}
      for: 2.508s
      offset: 341ms
    - at: 35.642s
      action: link_down
      target: {role: link, count: 2}
      for: 1.439s
    - at: 36.664s
      action: partition
      target: {role: reflector, count: 2}
      for: 3.288s
      from: {role: reflector, rack: 5, count: 1}
      plane: all
    - at: 37.13s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      from: {role: any, rack: 2}
      plane: all
    - at: 37.502s
      action: partition
      target: {role: any, index: [0]}
      for: 6.579s
      plane: all
    - at: 37.553s
      action: link_down
      target: {role: link, rack: 0, index: [0, 1]}
      for: 1.493s
      repeat: 3
      every: 2.603s
    - at: 38.142s
      action: link_down
      target: {role: link, site: 0, count: 2}
    - at: 38.156s
      action: partition
      target: {role: reflector}
      plane: data
      one_way: true
    - at: 38.299s
      action: partition
      target: {role: switch, rack: 5, count: 1}
      plane: all
    - at: 38.307s
      action: full_disk
      target: {role: reflector, index: [4, 2]}
      for: 1.307s
    - at: 38.501s
      action: partition
      target: {role: reflector}
      plane: control
