# A reflector collected tombstones between its Status and a returning switch's upload.
seed: 62091
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 2]
    segments: 3
    vms: 40
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.408s
    segment_hold_down: 2.255s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 75ms
      action: impair
      target: {role: rack, count: 2}
      for: 3.792s
      loss: 0.05
      reorder: 0.05
    - at: 2.463s
      action: partition
      target: {role: any, rack: 0, count: 1}
      plane: control
    - at: 2.67s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 168ms
    - at: 2.686s
      action: pause
      target: {role: switch, count: 2}
      for: 3.879s
    - at: 2.745s
      action: pause
      target: {role: reflector, index: [1, 0]}
    - at: 3.722s
      action: impair
      target: {role: rack, index: [1]}
      for: 709ms
      delay: 130ms
      jitter: 83ms
      loss: 0.05
      reorder: 0.05
    - at: 3.89s
      action: partition
      target: {role: any, rack: 0}
      from: {role: switch, index: [3, 2]}
      plane: all
      one_way: true
