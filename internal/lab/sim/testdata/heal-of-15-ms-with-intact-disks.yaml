# A partition heals for 15 ms. Two reflectors with intact disks skip the far side, which has acknowledged an address.
seed: 9502356
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.191s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 14s
    moves_per_second: 7
    move_zipf: 1.2
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 1.048s
      action: link_down
      target: {role: rack, site: 1, count: 2}
      for: 6.182s
      repeat: 4
      every: 14.629s
    - at: 1.959s
      action: partition
      target: {role: switch, rack: 3, count: 1}
      for: 113ms
      plane: data
      one_way: true
    - at: 2.165s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 1.121s
      plane: data
      one_way: true
    - at: 2.252s
      action: link_down
      target: {role: link, rack: 4, count: 1}
      for: 2.125s
    - at: 2.392s
      action: partition
      target: {role: reflector, rack: 9}
      for: 522ms
      repeat: 3
      every: 375ms
      from: {role: any, rack: 4}
      plane: all
      one_way: true
    - at: 2.708s
      action: partition
      target: {role: switch, index: [5, 2]}
      for: 1.498s
      from: {role: switch, rack: 1, count: 1}
      plane: all
    - at: 2.791s
      action: full_disk
      target: {role: reflector, rack: 3}
      for: 2.166s
    - at: 3.715s
      action: clock_skew
      target: {role: rack, rack: 1, count: 1}
      for: 2.178s
      offset: 763ms
    - at: 4.206s
      action: partition
      target: {role: switch, index: [5, 2]}
      for: 2.445s
      plane: all
    - at: 4.232s
      action: partition
      target: {role: switch, count: 2}
      for: 2.4s
      plane: data
    - at: 4.919s
      action: pause
      target: {role: any, site: 1}
      for: 2.159s
    - at: 4.983s
      action: clock_skew
      target: {role: reflector, count: 1}
      for: 5.385s
      offset: -9h43m26.868s
    - at: 6.684s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 2.062s
    - at: 6.708s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 178ms
      delay: 10ms
    - at: 6.743s
      action: clock_skew
      target: {role: switch, rack: 1, count: 1}
      offset: -97ms
    - at: 6.891s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 1.118s
    - at: 6.928s
      action: pause
      target: {role: any, count: 1}
      for: 779ms
    - at: 6.938s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 1.101s
    - at: 7.057s
      action: kill
      target: {role: any, count: 2}
      for: 2.143s
      disk: keep
    - at: 7.677s
      action: partition
      target: {role: any, site: 2}
      for: 3.635s
      repeat: 4
      every: 3.65s
      plane: all
    - at: 7.677s
      action: kill
      target: {role: reflector, site: 0}
      for: 7.564s
      disk: empty
    - at: 7.969s
      action: impair
      target: {role: reflector, index: [5, 1]}
      for: 1.931s
      reorder: 0.05
    - at: 7.976s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 925ms
      delay: 199ms
      reorder: 0.5
    - at: 7.977s
      action: pause
      target: {role: switch, index: [0, 3]}
      for: 633ms
    - at: 8.125s
      action: partition
      target: {role: any, site: 2}
      for: 4.325s
      plane: data
    - at: 9.406s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0, 1]}
      for: 1.122s
      repeat: 2
      every: 746ms
      direction: to_rack
    - at: 9.998s
      action: pause
      target: {role: switch, site: 1, count: 1}
      for: 3.827s
    - at: 10.354s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 1.537s
      plane: all
    - at: 10.361s
      action: kill
      target: {role: switch, site: 1, count: 2}
      for: 2.13s
      repeat: 3
      every: 1.136s
      disk: old
    - at: 10.771s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 655ms
    - at: 11.395s
      action: evacuate
      target: {role: rack, rack: 0}
      moves_per_second: 1000
    - at: 11.723s
      action: pause
      target: {role: reflector, rack: 0}
      for: 6.159s
      repeat: 4
      every: 3.855s
    - at: 11.775s
      action: impair
      target: {role: link, rack: 4, df: true}
      for: 1.617s
      delay: 2ms
      jitter: 2ms
      loss: 1
      reorder: 0.5
    - at: 11.821s
      action: link_down
      target: {role: rack, rack: 1}
      for: 969ms
    - at: 11.932s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 1.99s
      repeat: 4
      every: 1.38s
      moves_per_second: 200
    - at: 12.18s
      action: partition
      target: {role: switch, rack: 1, df: true}
      for: 3.31s
      plane: all
    - at: 13.263s
      action: partition
      target: {role: switch, rack: 6, count: 1}
      for: 3.055s
      from: {role: reflector, rack: 7, count: 1}
      plane: data
    - at: 13.572s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.333s
      moves_per_second: 20
    - at: 13.714s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 875ms
    - at: 13.801s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 411ms
      moves_per_second: 200
