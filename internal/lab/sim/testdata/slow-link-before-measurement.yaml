# The rack used a slow link until its round trip had been measured.
seed: 10166
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [2, 4]
    segments: 9
    vms: 55
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 4.39s
    segment_hold_down: 103ms
load:
    duration: 5s
    moves_per_second: 24
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 508ms
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 3.731s
    - at: 1.225s
      action: impair
      target: {role: link, rack: 1, count: 1}
      delay: 544ms
    - at: 1.239s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 2.028s
      plane: control
      one_way: true
    - at: 2.49s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 593ms
      repeat: 3
      every: 1.318s
      plane: all
    - at: 3.562s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 1.157s
      repeat: 2
      every: 896ms
    - at: 4.59s
      action: pause
      target: {role: switch, index: [4]}
      for: 607ms
    - at: 4.751s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
      for: 80ms
