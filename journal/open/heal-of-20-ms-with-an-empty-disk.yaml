# A partition heals for 20 ms. A reflector with an empty disk skipped the far side. It now waits.
seed: 9503806
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 12
    links_per_rack: [2, 4]
    segments: 31
    vms: 138
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 12s
    moves_per_second: 26
    move_zipf: 0.8
    prepared_moves: 1
    churn_per_second: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 373ms
      action: partition
      target: {role: any, site: 0}
      for: 541ms
      from: {role: any, site: 1, count: 2}
      plane: data
    - at: 712ms
      action: partition
      target: {role: any, site: 1}
      for: 102ms
      from: {role: reflector, rack: 0}
      plane: all
      one_way: true
    - at: 871ms
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 634ms
      disk: keep
    - at: 880ms
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 21ms
    - at: 1.726s
      action: kill
      target: {role: switch, rack: 10, df: true}
      for: 1.152s
      disk: keep
    - at: 1.799s
      action: partition
      target: {role: any, site: 1}
      for: 14ms
      from: {role: switch, rack: 7}
      plane: data
    - at: 2.068s
      action: partition
      target: {role: reflector, count: 1}
      for: 557ms
      repeat: 3
      every: 546ms
      from: {role: reflector, rack: 0}
      plane: control
    - at: 3.77s
      action: pause
      target: {role: switch, rack: 0}
      for: 682ms
      repeat: 2
      every: 1.005s
    - at: 3.857s
      action: partition
      target: {role: any, site: 1}
      for: 3.564s
      plane: control
    - at: 4.351s
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 640ms
      repeat: 3
      every: 1.326s
      disk: empty
    - at: 5.485s
      action: full_disk
      target: {role: reflector}
      for: 1.761s
    - at: 6.031s
      action: link_down
      target: {role: switch, index: [2]}
      for: 10ms
    - at: 6.154s
      action: kill
      target: {role: reflector, rack: 7, count: 1}
      for: 1.767s
      disk: empty
    - at: 6.504s
      action: impair
      target: {role: switch, rack: 0}
      for: 22ms
      jitter: 8ms
      reorder: 0.05
    - at: 6.924s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0]}
      for: 2.009s
      direction: to_switch
    - at: 7.039s
      action: partition
      target: {role: any, site: 0}
      for: 2.248s
      repeat: 4
      every: 2.268s
      plane: all
    - at: 7.089s
      action: pause
      target: {role: any, site: 1}
      for: 578ms
    - at: 7.204s
      action: pause
      target: {role: reflector, count: 1}
    - at: 8.034s
      action: slow_disk
      target: {role: reflector}
      for: 919ms
      delay: 31ms
    - at: 8.079s
      action: link_down
      target: {role: rack, count: 2}
      for: 30ms
    - at: 8.104s
      action: link_down
      target: {role: switch, rack: 7, df: true}
      for: 11ms
    - at: 8.123s
      action: clock_skew
      target: {role: any, rack: 7}
      for: 529ms
      offset: -1h36m16.944s
    - at: 9.006s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 229ms
      delay: 1.694s
    - at: 9.047s
      action: link_blackhole
      target: {role: rack, count: 2}
      direction: to_rack
    - at: 9.333s
      action: partition
      target: {role: reflector, rack: 7, count: 1}
      for: 24ms
      plane: control
    - at: 9.798s
      action: kill
      target: {role: switch, rack: 0}
      for: 7.219s
      disk: keep
    - at: 9.952s
      action: drain
      target: {role: switch, rack: 8, df: true}
      for: 27ms
    - at: 10.048s
      action: partition
      target: {role: any, rack: 7, count: 1}
      for: 2.234s
      plane: data
    - at: 10.666s
      action: kill
      target: {role: reflector, count: 1}
      for: 142ms
      disk: keep
    - at: 10.666s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 1.435s
      from: {role: reflector, rack: 7}
      plane: all
    - at: 10.722s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.005s
      disk: old
    - at: 11.025s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 733ms
      disk: keep
    - at: 11.389s
      action: partition
      target: {role: reflector, index: [2]}
      for: 7.314s
      repeat: 4
      every: 21.58s
      plane: control
      one_way: true
    - at: 11.984s
      action: impair
      target: {role: switch, rack: 3}
      for: 506ms
      delay: 141ms
      loss: 0.2
