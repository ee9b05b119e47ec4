# A reflector with an empty disk skipped one that it had reached shortly before a partition.
seed: 9504778
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 24
    vms: 108
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 27}
    import: local
    site_rtt: 80ms
    address_timeout: 1.781s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 33s
    moves_per_second: 26
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 0.5
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.195s
      action: impair
      target: {role: rack, rack: 3, count: 1}
      for: 5.798s
      delay: 2ms
      jitter: 195ms
      reorder: 0.5
    - at: 1.507s
      action: partition
      target: {role: any, site: 0}
      for: 5.525s
      repeat: 2
      every: 8.903s
      plane: data
      one_way: true
    - at: 2.628s
      action: pause
      target: {role: any, index: [0, 2]}
      for: 1.032s
      repeat: 4
      every: 1.586s
    - at: 2.987s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 1.587s
    - at: 2.988s
      action: link_down
      target: {role: rack, count: 1}
      for: 844ms
    - at: 3.251s
      action: link_blackhole
      target: {role: rack, rack: 3, count: 1}
      for: 1.503s
      direction: to_rack
    - at: 3.308s
      action: kill
      target: {role: any, count: 2}
      for: 2.221s
      disk: old
    - at: 3.309s
      action: link_down
      target: {role: link, rack: 0}
      for: 2.728s
    - at: 3.661s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 27ms
      moves_per_second: 20
    - at: 3.67s
      action: kill
      target: {role: switch, rack: 6, df: true}
      for: 1.655s
      repeat: 4
      every: 1.072s
      disk: keep
    - at: 3.835s
      action: partition
      target: {role: any, site: 1}
      for: 6.673s
      plane: all
    - at: 3.846s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 92ms
      disk: keep
    - at: 4.018s
      action: partition
      target: {role: reflector}
      for: 531ms
      plane: all
      one_way: true
    - at: 4.018s
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 395ms
      delay: 34ms
    - at: 4.063s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 4.665s
      repeat: 3
      every: 5.158s
    - at: 4.666s
      action: impair
      target: {role: rack, site: 0}
      for: 505ms
      delay: 1ms
      jitter: 4ms
      loss: 0.2
    - at: 4.793s
      action: link_down
      target: {role: switch, rack: 5}
      for: 504ms
    - at: 4.817s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 1.47s
      disk: old
    - at: 4.837s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 2.328s
      repeat: 2
      every: 3.773s
      disk: keep
    - at: 5.201s
      action: full_disk
      target: {role: reflector}
      for: 28ms
      repeat: 4
      every: 36ms
    - at: 5.21s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 18ms
      from: {role: reflector, rack: 0}
      plane: control
    - at: 5.21s
      action: kill
      target: {role: any, rack: 1, count: 1}
      for: 7.906s
      disk: empty
    - at: 5.221s
      action: pause
      target: {role: switch, count: 1}
      for: 1.063s
    - at: 5.304s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 911ms
    - at: 5.341s
      action: pause
      target: {role: switch, count: 2}
      for: 1.972s
    - at: 5.47s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 580ms
      repeat: 2
      every: 1.294s
      plane: all
    - at: 5.584s
      action: slow_disk
      target: {role: reflector, index: [2]}
      for: 4.489s
      delay: 107ms
    - at: 5.9s
      action: pause
      target: {role: reflector, rack: 4, count: 1}
      for: 92ms
      repeat: 2
      every: 150ms
    - at: 6.05s
      action: partition
      target: {role: any, site: 1}
      for: 2.307s
      from: {role: switch, rack: 3}
      plane: all
    - at: 6.228s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 7.858s
      moves_per_second: 1000
    - at: 6.236s
      action: kill
      target: {role: reflector, index: [1, 2]}
      for: 734ms
      repeat: 2
      every: 539ms
      disk: keep
    - at: 6.806s
      action: kill
      target: {role: switch, count: 2}
      for: 4.808s
      disk: old
    - at: 6.909s
      action: kill
      target: {role: reflector, site: 2, count: 2}
      for: 2.448s
      repeat: 4
      every: 1.452s
      disk: keep
    - at: 6.973s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 1.59s
      repeat: 4
      every: 4.41s
    - at: 6.993s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 1.592s
    - at: 7.278s
      action: link_blackhole
      target: {role: rack, rack: 3}
      for: 3.644s
      direction: to_switch
    - at: 7.705s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 2.376s
      from: {role: reflector, rack: 3, count: 1}
      plane: all
    - at: 7.96s
      action: kill
      target: {role: switch, index: [2]}
      for: 19ms
      disk: old
    - at: 8.035s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 1.041s
      disk: empty
    - at: 8.551s
      action: kill
      target: {role: reflector, count: 1}
      for: 4.456s
      repeat: 4
      every: 10.365s
      disk: corrupt
    - at: 8.914s
      action: drain
      target: {role: switch, rack: 1}
      for: 4.961s
      repeat: 3
      every: 11.667s
    - at: 10.53s
      action: link_down
      target: {role: link, rack: 4, index: [1, 0]}
      for: 3.257s
      repeat: 2
      every: 7.092s
    - at: 10.587s
      action: partition
      target: {role: any, site: 1}
      for: 1.617s
      plane: all
    - at: 10.808s
      action: link_blackhole
      target: {role: link, rack: 3, index: [0, 1]}
      for: 706ms
      direction: to_rack
    - at: 11.306s
      action: kill
      target: {role: switch, rack: 3}
      for: 174ms
      disk: empty
    - at: 11.519s
      action: partition
      target: {role: any, site: 1}
      for: 836ms
      repeat: 2
      every: 1.29s
      plane: control
    - at: 12.486s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 2.069s
      disk: empty
    - at: 13.298s
      action: slow_disk
      target: {role: reflector, index: [2]}
      for: 6.022s
      delay: 49ms
    - at: 13.394s
      action: impair
      target: {role: reflector, index: [1, 0]}
      for: 4.781s
      delay: 81ms
      reorder: 0.05
    - at: 14.24s
      action: link_down
      target: {role: switch, count: 1}
      for: 4.66s
    - at: 14.398s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 931ms
      disk: keep
    - at: 14.562s
      action: impair
      target: {role: any, rack: 4, count: 1}
      for: 814ms
      delay: 61ms
      jitter: 14ms
      loss: 1
      reorder: 0.05
    - at: 15.66s
      action: partition
      target: {role: any, rack: 3}
      for: 204ms
      plane: control
    - at: 16.956s
      action: clock_skew
      target: {role: switch, count: 1}
      for: 3.27s
      offset: -8h53m3.739s
    - at: 17.123s
      action: impair
      target: {role: link, count: 1}
      for: 2.066s
      repeat: 2
      every: 3.742s
      jitter: 158ms
    - at: 17.867s
      action: link_blackhole
      target: {role: switch, rack: 0}
      for: 586ms
      direction: both
    - at: 18.102s
      action: slow_disk
      target: {role: reflector, site: 1, count: 1}
      for: 1.726s
      delay: 78ms
    - at: 18.492s
      action: pause
      target: {role: reflector, count: 1}
      for: 1.185s
      repeat: 4
      every: 799ms
    - at: 19.097s
      action: kill
      target: {role: switch, rack: 4, count: 1}
      for: 3.351s
      disk: keep
    - at: 19.119s
      action: partition
      target: {role: any, site: 2}
      for: 19ms
      from: {role: reflector, count: 1}
      plane: all
      one_way: true
    - at: 19.14s
      action: link_down
      target: {role: link, rack: 3, index: [0, 1]}
      for: 1.029s
    - at: 19.523s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 4.669s
    - at: 19.86s
      action: kill
      target: {role: reflector}
      for: 7.985s
      repeat: 2
      every: 6.258s
      disk: keep
    - at: 20.578s
      action: partition
      target: {role: any, index: [0, 1]}
      for: 205ms
      from: {role: any, rack: 4}
      plane: all
    - at: 20.888s
      action: link_down
      target: {role: rack, count: 1}
      for: 6.254s
    - at: 20.895s
      action: slow_disk
      target: {role: reflector, index: [2]}
      for: 1.051s
      delay: 40ms
    - at: 21.234s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 3.088s
      disk: old
    - at: 21.235s
      action: partition
      target: {role: any, site: 0}
      for: 2.974s
      plane: control
      one_way: true
    - at: 21.783s
      action: link_down
      target: {role: link, rack: 4}
      for: 151ms
      repeat: 2
      every: 277ms
    - at: 21.916s
      action: impair
      target: {role: link, rack: 4, df: true}
      for: 480ms
      delay: 30ms
      reorder: 0.05
    - at: 23.219s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 66ms
    - at: 23.504s
      action: full_disk
      target: {role: reflector, index: [2]}
      for: 4.861s
    - at: 23.576s
      action: link_down
      target: {role: link, count: 1}
      for: 5.493s
    - at: 23.982s
      action: kill
      target: {role: reflector}
      for: 4.842s
      disk: old
    - at: 24.012s
      action: link_blackhole
      target: {role: link, rack: 4, count: 1}
      for: 1.084s
      direction: to_switch
    - at: 24.038s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 33ms
      delay: 189ms
    - at: 24.079s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 73ms
    - at: 24.176s
      action: kill
      target: {role: switch, count: 1}
      for: 1.621s
      disk: keep
    - at: 24.192s
      action: drain
      target: {role: switch, index: [1]}
      for: 863ms
    - at: 24.21s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 1.337s
    - at: 24.256s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 11ms
      repeat: 2
      every: 17ms
      plane: control
    - at: 24.325s
      action: partition
      target: {role: any, site: 1}
      for: 5.712s
      from: {role: any, rack: 4}
      plane: data
      one_way: true
    - at: 24.344s
      action: drain
      target: {role: switch, rack: 4, df: true}
      for: 1.338s
      repeat: 4
      every: 1.515s
    - at: 24.526s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 6.061s
      direction: to_switch
    - at: 24.622s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 603ms
      moves_per_second: 200
    - at: 24.808s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 651ms
    - at: 24.859s
      action: partition
      target: {role: any, count: 1}
      for: 27ms
      from: {role: reflector, index: [2, 0]}
      plane: all
    - at: 25.389s
      action: drain
      target: {role: switch, rack: 0}
      for: 3.907s
    - at: 25.7s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 4.207s
      direction: both
    - at: 25.817s
      action: partition
      target: {role: reflector, index: [2, 1]}
      for: 41ms
      from: {role: any, count: 2}
      plane: control
    - at: 26.311s
      action: partition
      target: {role: switch, rack: 0, df: true}
      plane: control
    - at: 26.312s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 4.194s
      repeat: 4
      every: 8.674s
      delay: 287ms
    - at: 27.143s
      action: drain
      target: {role: switch, count: 1}
      for: 6.668s
    - at: 27.561s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 2.097s
      direction: to_rack
    - at: 27.688s
      action: link_down
      target: {role: switch, site: 1, count: 1}
      for: 505ms
    - at: 27.72s
      action: partition
      target: {role: any, site: 1}
      from: {role: switch, count: 2}
      plane: data
    - at: 27.72s
      action: impair
      target: {role: switch, index: [2]}
      for: 637ms
      delay: 2ms
      reorder: 0.05
    - at: 27.846s
      action: pause
      target: {role: switch, count: 1}
      for: 664ms
    - at: 28.187s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 5.597s
    - at: 28.188s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 4.514s
      direction: to_rack
    - at: 28.193s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 4.165s
      delay: 1.384s
    - at: 28.376s
      action: partition
      target: {role: switch, index: [4, 2]}
      for: 6.398s
      plane: data
    - at: 28.406s
      action: clock_skew
      target: {role: any, rack: 6, count: 1}
      for: 3.618s
      offset: 15h28m18.88s
    - at: 28.416s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 118ms
      moves_per_second: 200
    - at: 28.517s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 7.926s
      delay: 407ms
    - at: 28.546s
      action: pause
      target: {role: any, rack: 3, count: 1}
      for: 844ms
    - at: 28.694s
      action: partition
      target: {role: any, site: 0}
      for: 552ms
      plane: data
      one_way: true
    - at: 29.207s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 2.82s
      direction: to_switch
    - at: 29.208s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 4.924s
      disk: keep
    - at: 29.303s
      action: impair
      target: {role: reflector, count: 2}
      for: 1.807s
      repeat: 2
      every: 1.033s
      delay: 8ms
      jitter: 83ms
      reorder: 0.05
    - at: 29.4s
      action: kill
      target: {role: any, count: 1}
      for: 1.441s
      disk: keep
    - at: 29.467s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 2.904s
      delay: 27ms
    - at: 29.511s
      action: link_down
      target: {role: rack, rack: 4, count: 1}
      for: 541ms
      repeat: 3
      every: 1.207s
    - at: 29.819s
      action: pause
      target: {role: reflector, index: [2]}
      for: 714ms
    - at: 29.858s
      action: impair
      target: {role: reflector, rack: 3, count: 1}
      jitter: 34ms
      reorder: 0.5
    - at: 29.86s
      action: pause
      target: {role: reflector}
    - at: 30.037s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 1.343s
    - at: 30.135s
      action: impair
      target: {role: switch, rack: 4, df: true}
      for: 4.189s
      delay: 23ms
      jitter: 26ms
    - at: 30.307s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 602ms
      repeat: 3
      every: 541ms
      plane: all
    - at: 30.334s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 5.162s
    - at: 30.533s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 522ms
      repeat: 3
      every: 1.373s
      disk: corrupt
    - at: 30.87s
      action: link_down
      target: {role: switch, index: [4]}
      for: 2.011s
    - at: 30.903s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 990ms
      disk: empty
    - at: 31.004s
      action: partition
      target: {role: any, site: 2}
      for: 26ms
      plane: all
    - at: 31.176s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 30ms
      direction: to_switch
    - at: 31.374s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 1.392s
      from: {role: reflector, count: 2}
      plane: control
      one_way: true
    - at: 32.142s
      action: pause
      target: {role: any, count: 1}
      for: 913ms
    - at: 32.652s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 797ms
      direction: to_rack
    - at: 32.898s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 543ms
      disk: old
