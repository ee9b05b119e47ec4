# A reflector that had been cut off served at its first session, 1 ms before the others.
seed: 4000258
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 28
    vms: 120
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 30}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 18s
    moves_per_second: 26
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 866ms
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 2.045s
      plane: data
    - at: 869ms
      action: impair
      target: {role: any, rack: 4, count: 1}
      for: 286ms
      jitter: 6ms
      loss: 0.01
    - at: 871ms
      action: partition
      target: {role: switch, count: 2}
      for: 2.65s
      plane: data
    - at: 1.185s
      action: kill
      target: {role: switch, rack: 0}
      for: 1.437s
      disk: keep
    - at: 2.206s
      action: link_blackhole
      target: {role: switch, count: 2}
      for: 571ms
      repeat: 2
      every: 568ms
      direction: to_switch
    - at: 2.805s
      action: impair
      target: {role: rack, rack: 6, count: 1}
      for: 2.17s
      repeat: 2
      every: 1.817s
      delay: 4ms
    - at: 3.126s
      action: partition
      target: {role: any, site: 0}
      for: 1.785s
      repeat: 2
      every: 3.573s
      from: {role: reflector, count: 1}
      plane: data
    - at: 6.439s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 35ms
      disk: corrupt
    - at: 7.349s
      action: partition
      target: {role: reflector, count: 1}
      for: 5.073s
      repeat: 3
      every: 4.37s
      plane: all
    - at: 8.236s
      action: link_down
      target: {role: link, count: 2}
      for: 1.417s
    - at: 8.512s
      action: kill
      target: {role: switch, count: 2}
      for: 23ms
      disk: old
    - at: 10.308s
      action: kill
      target: {role: any, count: 2}
      for: 194ms
      disk: corrupt
    - at: 10.955s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 707ms
    - at: 12.196s
      action: link_down
      target: {role: switch, rack: 4, count: 1}
      for: 4.114s
    - at: 12.476s
      action: link_down
      target: {role: link, count: 1}
      for: 78ms
    - at: 14.162s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 1.814s
      repeat: 1
      every: 4.799s
      from: {role: any, count: 2}
      plane: control
      one_way: true
    - at: 14.168s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 7.32s
      delay: 385ms
      jitter: 4ms
    - at: 14.21s
      action: partition
      target: {role: any, site: 0}
      for: 721ms
      from: {role: reflector, count: 1}
      plane: control
    - at: 15.059s
      action: pause
      target: {role: reflector}
      for: 885ms
    - at: 15.336s
      action: impair
      target: {role: link, rack: 6, count: 1}
      for: 43ms
      reorder: 0.5
    - at: 15.967s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 4.937s
      disk: keep
