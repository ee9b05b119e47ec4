# False alarm: an old disk lacks an address, and the checker takes the reflector's later copy from the mesh for a load from that disk.
seed: 501155
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [2, 4]
    segments: 8
    vms: 72
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 24s
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.218s
      action: partition
      target: {role: any, site: 0}
      for: 5.937s
      from: {role: reflector, rack: 6, count: 1}
      plane: data
      one_way: true
    - at: 2.975s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 2.506s
    - at: 6.811s
      action: kill
      target: {role: reflector, count: 1}
      for: 93ms
      disk: old
    - at: 6.913s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 7.815s
      direction: to_switch
    - at: 6.952s
      action: pause
      target: {role: switch, site: 1, count: 1}
      for: 1.766s
    - at: 7.076s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 6.578s
      direction: both
    - at: 7.698s
      action: partition
      target: {role: switch, rack: 1, count: 1}
      for: 1.271s
      plane: all
    - at: 10.047s
      action: partition
      target: {role: switch, index: [1]}
      for: 4.062s
      from: {role: any, rack: 0, count: 1}
      plane: data
    - at: 10.732s
      action: clock_skew
      target: {role: any, count: 1}
      for: 3.132s
      offset: -23m33.603s
    - at: 10.732s
      action: clock_skew
      target: {role: rack, count: 2}
      for: 1.228s
      offset: -11ms
    - at: 11.171s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 42ms
      direction: to_switch
    - at: 11.498s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 1.482s
    - at: 14.569s
      action: partition
      target: {role: any, site: 1}
      for: 4.73s
      plane: control
      one_way: true
    - at: 15.064s
      action: pause
      target: {role: switch, rack: 10, count: 1}
      for: 88ms
    - at: 15.144s
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 31ms
      disk: old
    - at: 15.179s
      action: pause
      target: {role: any, rack: 4, count: 1}
      for: 1.494s
