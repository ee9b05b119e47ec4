# Reflectors discarded old disks, and served a few milliseconds before a restarted switch advertised an unmanaged VM.
seed: 9502915
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [1, 4]
    segments: 20
    vms: 80
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.352s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 15s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 256ms
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.3s
      repeat: 4
      every: 3.667s
    - at: 1.421s
      action: link_blackhole
      target: {role: switch, index: [1]}
      for: 20ms
      direction: to_rack
    - at: 1.426s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 934ms
      direction: both
    - at: 1.448s
      action: pause
      target: {role: switch, rack: 1, count: 1}
      for: 3.769s
    - at: 1.703s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 3.523s
    - at: 1.804s
      action: kill
      target: {role: any, site: 0}
      for: 845ms
      disk: keep
    - at: 1.842s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 95ms
      disk: old
    - at: 1.847s
      action: partition
      target: {role: any, index: [1]}
      for: 224ms
      repeat: 2
      every: 227ms
      plane: control
    - at: 1.902s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 4.948s
    - at: 2.207s
      action: impair
      target: {role: reflector, site: 0, count: 2}
      for: 105ms
      delay: 3ms
      reorder: 0.5
    - at: 2.999s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 30ms
      delay: 6ms
      loss: 0.05
    - at: 3.278s
      action: kill
      target: {role: reflector, rack: 3}
      for: 110ms
      disk: keep
    - at: 3.769s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 5.292s
      delay: 232ms
    - at: 5.165s
      action: pause
      target: {role: reflector, index: [1]}
      for: 4.863s
    - at: 5.177s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 771ms
    - at: 5.46s
      action: slow_disk
      target: {role: reflector, site: 0}
      for: 1.182s
      delay: 94ms
    - at: 5.619s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 4.095s
      repeat: 2
      every: 5.008s
      delay: 13ms
    - at: 5.692s
      action: partition
      target: {role: switch, index: [0]}
      for: 153ms
      from: {role: reflector, rack: 4, count: 1}
      plane: data
    - at: 5.922s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 1.339s
    - at: 6.277s
      action: kill
      target: {role: reflector, count: 1}
      for: 2.312s
      disk: old
    - at: 6.986s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 526ms
      repeat: 3
      every: 1.452s
      plane: all
    - at: 7.102s
      action: pause
      target: {role: reflector, rack: 4}
    - at: 7.171s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.222s
    - at: 7.276s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 49ms
      disk: keep
    - at: 7.373s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 2.469s
    - at: 7.374s
      action: link_down
      target: {role: link, rack: 2, df: true}
      for: 7.514s
    - at: 7.508s
      action: partition
      target: {role: any, site: 0}
      for: 935ms
      from: {role: reflector, site: 0}
      plane: data
    - at: 8.41s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 7.697s
    - at: 9.051s
      action: partition
      target: {role: any, site: 0}
      for: 784ms
      plane: data
    - at: 9.143s
      action: partition
      target: {role: switch, site: 0}
      for: 6.228s
      plane: control
    - at: 9.283s
      action: link_down
      target: {role: link, rack: 0, index: [0]}
      for: 2.327s
    - at: 10.049s
      action: partition
      target: {role: switch, count: 2}
      for: 2.612s
      from: {role: switch, rack: 0}
      plane: control
      one_way: true
    - at: 10.054s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 2.726s
      repeat: 3
      every: 2.06s
      direction: both
    - at: 10.311s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 303ms
    - at: 10.626s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 1.53s
    - at: 11.268s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 5.04s
      repeat: 3
      every: 14.866s
    - at: 11.49s
      action: evacuate
      target: {role: rack, rack: 4}
      for: 182ms
      repeat: 4
      every: 172ms
      moves_per_second: 20
    - at: 11.494s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 2.496s
      delay: 11ms
      loss: 0.2
      reorder: 0.05
    - at: 11.757s
      action: pause
      target: {role: any, rack: 4}
      for: 1.912s
    - at: 12.525s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 99ms
      disk: corrupt
    - at: 13.779s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      plane: all
    - at: 14.267s
      action: clock_skew
      target: {role: rack, index: [3, 0]}
      offset: -19h8m25.214s
    - at: 14.268s
      action: partition
      target: {role: reflector, rack: 4, count: 1}
      for: 235ms
      from: {role: reflector, site: 0}
      plane: data
      one_way: true
    - at: 14.454s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 4.672s
      plane: control
    - at: 14.52s
      action: kill
      target: {role: reflector, index: [1]}
      for: 2.525s
      disk: old
    - at: 14.691s
      action: partition
      target: {role: switch, site: 0, count: 1}
      plane: all
    - at: 14.812s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 838ms
    - at: 14.839s
      action: impair
      target: {role: reflector, index: [0]}
      for: 62ms
      delay: 3ms
      jitter: 19ms
      loss: 0.01
