# Dense seed 2096: after the loss of both disks and a restart, an old disk has deleted VMs of racks whose switches have restarted.
seed: 2096
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [1, 4]
    segments: 25
    vms: 114
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.324s
    tombstone_retention: 1.034s
    segment_hold_down: 11ms
    recovery_timeout: 3s
load:
    duration: 31s
    moves_per_second: 7
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 435ms
      action: partition
      target: {role: reflector, count: 1}
      for: 18ms
      from: {role: switch, rack: 3, count: 1}
      plane: control
      one_way: true
    - at: 582ms
      action: slow_disk
      target: {role: reflector, index: [1]}
      for: 127ms
      delay: 668ms
    - at: 787ms
      action: kill
      target: {role: switch, count: 2}
      for: 1.621s
      disk: corrupt
    - at: 2.156s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 4.329s
    - at: 2.48s
      action: kill
      target: {role: switch, rack: 3}
      for: 1.696s
      disk: corrupt
    - at: 2.964s
      action: clock_skew
      target: {role: switch, rack: 3, count: 1}
      for: 5.971s
      offset: 47.18s
    - at: 2.984s
      action: drain
      target: {role: switch, count: 2}
      for: 736ms
    - at: 3.003s
      action: impair
      target: {role: rack, index: [3]}
      for: 2.953s
      delay: 9ms
      jitter: 1ms
      reorder: 0.5
    - at: 3.677s
      action: link_down
      target: {role: link, rack: 2, index: [0]}
      for: 35ms
    - at: 3.723s
      action: pause
      target: {role: reflector}
      for: 54ms
    - at: 3.818s
      action: impair
      target: {role: reflector, count: 1}
      for: 1.868s
      delay: 1ms
      loss: 1
      reorder: 0.5
    - at: 3.825s
      action: partition
      target: {role: any, index: [0, 1]}
      for: 1.013s
      plane: data
    - at: 4.216s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 30ms
      repeat: 3
      every: 67ms
      moves_per_second: 1000
    - at: 4.239s
      action: impair
      target: {role: reflector}
      for: 519ms
      loss: 0.5
    - at: 4.787s
      action: pause
      target: {role: any, rack: 0}
      for: 2.45s
    - at: 5.042s
      action: link_down
      target: {role: rack, count: 2}
      for: 49ms
    - at: 6.078s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 1.566s
      plane: all
    - at: 6.38s
      action: pause
      target: {role: switch, rack: 3}
      for: 6.98s
    - at: 6.718s
      action: link_blackhole
      target: {role: rack, site: 0, count: 2}
      for: 1.17s
      direction: to_rack
    - at: 6.959s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 194ms
      from: {role: switch, rack: 2}
      plane: all
    - at: 6.986s
      action: kill
      target: {role: reflector, count: 1}
      for: 5.758s
      disk: empty
    - at: 7.839s
      action: pause
      target: {role: reflector, rack: 2}
      for: 381ms
    - at: 7.893s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 2.057s
      repeat: 2
      every: 2.881s
      plane: control
    - at: 8.015s
      action: partition
      target: {role: any, rack: 2}
      for: 673ms
      plane: control
    - at: 8.067s
      action: impair
      target: {role: link, rack: 3, df: true}
      for: 4.261s
      jitter: 37ms
      loss: 0.5
    - at: 8.425s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 2.118s
    - at: 8.79s
      action: pause
      target: {role: reflector}
      for: 4.378s
      repeat: 3
      every: 11.774s
    - at: 9.372s
      action: kill
      target: {role: reflector, count: 1}
      for: 894ms
      disk: keep
    - at: 9.516s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.605s
      moves_per_second: 200
    - at: 9.967s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 768ms
      disk: old
    - at: 9.972s
      action: pause
      target: {role: any, rack: 2}
      for: 620ms
    - at: 20.207s
      action: kill
      target: {role: reflector}
      for: 879ms
      disk: corrupt
    - at: 28.57s
      action: kill
      target: {role: any, index: [0]}
      for: 2.127s
      disk: keep
    - at: 29.987s
      action: kill
      target: {role: any, rack: 0}
      disk: old
