# Every reflector discards an old disk, the switches with a copy are behind the floor, and every link of the VM's rack is down. Unavoidable: see "An old disk that has been served".
seed: 9005793
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 32
    vms: 160
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 40}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 3.662s
    segment_hold_down: 521ms
    recovery_timeout: 3s
load:
    duration: 14s
    move_zipf: 1.2
    cross_site_moves: 0.5
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 153ms
      action: partition
      target: {role: any, rack: 1}
      for: 6.879s
      plane: all
    - at: 315ms
      action: pause
      target: {role: switch, rack: 1, count: 1}
      for: 2.242s
    - at: 2.348s
      action: pause
      target: {role: any, count: 1}
      for: 7.135s
    - at: 2.648s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 96ms
      repeat: 4
      every: 52ms
      disk: corrupt
    - at: 3.202s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 1.415s
      direction: to_rack
    - at: 3.514s
      action: partition
      target: {role: switch, count: 2}
      for: 591ms
      repeat: 3
      every: 1.035s
      from: {role: reflector, index: [0, 1]}
      plane: all
    - at: 4.753s
      action: kill
      target: {role: any, index: [1, 0]}
      for: 1.103s
      disk: keep
    - at: 5.416s
      action: partition
      target: {role: any, rack: 1, count: 1}
      for: 1.261s
      plane: control
      one_way: true
    - at: 5.446s
      action: impair
      target: {role: rack, site: 0, count: 1}
      for: 2.63s
      repeat: 2
      every: 1.545s
      delay: 108ms
      jitter: 1ms
      loss: 0.01
    - at: 7.129s
      action: partition
      target: {role: switch, rack: 2, df: true}
      from: {role: reflector, rack: 2, count: 1}
      plane: data
    - at: 8.084s
      action: kill
      target: {role: reflector}
      disk: old
    - at: 9.41s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 7.1s
      reorder: 0.5
    - at: 11.634s
      action: partition
      target: {role: switch, site: 0}
      for: 1.165s
      from: {role: reflector, site: 0, count: 1}
      plane: control
    - at: 12.119s
      action: impair
      target: {role: link, count: 1}
      for: 2.807s
      repeat: 1
      every: 2.895s
      jitter: 26ms
    - at: 12.593s
      action: impair
      target: {role: rack, count: 1}
      for: 18ms
      reorder: 0.05
    - at: 13.635s
      action: link_down
      target: {role: rack, count: 1}
      for: 4.538s
      repeat: 1
      every: 7.313s
