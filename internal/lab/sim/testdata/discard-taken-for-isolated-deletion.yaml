# False alarm: as in discard-taken-for-isolated-withdrawal, with the deletion of a managed VM.
seed: 7100056
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 12
    links_per_rack: [1, 4]
    segments: 8
    vms: 133
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 4.16s
    tombstone_retention: 1.077s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 21s
    moves_per_second: 7
    cross_site_moves: 0.5
    prepared_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 163ms
      action: link_down
      target: {role: link, rack: 4, count: 1}
      for: 3.114s
    - at: 529ms
      action: drain
      target: {role: switch, count: 2}
      for: 599ms
    - at: 949ms
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 3.543s
      direction: to_switch
    - at: 1.128s
      action: pause
      target: {role: reflector, index: [1]}
      for: 2.359s
    - at: 1.736s
      action: kill
      target: {role: reflector, count: 2}
      for: 1.19s
      disk: old
    - at: 1.954s
      action: link_down
      target: {role: link, count: 1}
      for: 234ms
    - at: 2.089s
      action: partition
      target: {role: any, site: 0}
      for: 1.472s
      repeat: 3
      every: 2.726s
      plane: control
    - at: 3.289s
      action: partition
      target: {role: any, site: 0}
      for: 2.478s
      repeat: 3
      every: 4.68s
      from: {role: any, rack: 0, count: 1}
      plane: control
    - at: 4.445s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 545ms
      disk: keep
    - at: 5.54s
      action: pause
      target: {role: reflector}
      for: 5.672s
    - at: 6.326s
      action: kill
      target: {role: reflector, rack: 7}
      for: 1.524s
      disk: old
    - at: 6.681s
      action: clock_skew
      target: {role: any, rack: 0, count: 1}
      for: 626ms
      offset: -8m38.704s
    - at: 6.699s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 916ms
      repeat: 2
      every: 497ms
      disk: empty
    - at: 6.962s
      action: kill
      target: {role: switch, rack: 0}
      for: 1.371s
      disk: old
    - at: 6.965s
      action: impair
      target: {role: link, rack: 7, count: 1}
      for: 6.925s
      delay: 51ms
    - at: 8.581s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 4.765s
      repeat: 2
      every: 4.737s
      jitter: 22ms
      reorder: 0.05
    - at: 8.756s
      action: kill
      target: {role: reflector, count: 1}
      for: 3.098s
      disk: keep
    - at: 8.873s
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 6.119s
      repeat: 3
      every: 4.172s
    - at: 9.896s
      action: clock_skew
      target: {role: switch, count: 1}
      for: 169ms
      offset: -9h7m38.023s
    - at: 9.952s
      action: kill
      target: {role: switch, rack: 6, df: true}
      for: 510ms
      repeat: 4
      every: 1.076s
      disk: keep
    - at: 10.02s
      action: link_down
      target: {role: link, rack: 7, count: 1}
      for: 2.3s
    - at: 10.384s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 3.319s
      plane: all
      one_way: true
    - at: 10.92s
      action: partition
      target: {role: any, site: 0}
      for: 2.385s
      plane: control
    - at: 11.426s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 679ms
      disk: old
    - at: 11.469s
      action: pause
      target: {role: reflector}
      for: 5.679s
    - at: 11.629s
      action: drain
      target: {role: switch, index: [0, 2]}
      for: 724ms
    - at: 11.685s
      action: clock_skew
      target: {role: switch, index: [1]}
      for: 1.471s
      repeat: 2
      every: 3.233s
      offset: 729ms
    - at: 11.707s
      action: partition
      target: {role: any, count: 2}
      for: 6.581s
      from: {role: any, rack: 11, count: 1}
      plane: control
    - at: 11.884s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 6.837s
      plane: control
      one_way: true
    - at: 12.032s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 30ms
      moves_per_second: 1000
    - at: 13.538s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 986ms
      disk: corrupt
    - at: 13.569s
      action: partition
      target: {role: any, site: 0}
      for: 6.044s
      repeat: 3
      every: 3.641s
      from: {role: reflector, count: 2}
      plane: control
      one_way: true
    - at: 14.873s
      action: link_blackhole
      target: {role: rack, rack: 0, count: 1}
      for: 6.156s
      direction: to_switch
    - at: 16s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 1.748s
    - at: 16s
      action: kill
      target: {role: reflector, count: 2}
      disk: old
    - at: 16.812s
      action: drain
      target: {role: switch, count: 2}
      for: 397ms
      repeat: 3
      every: 449ms
    - at: 17.192s
      action: link_blackhole
      target: {role: rack, index: [2]}
      for: 2.13s
      repeat: 2
      every: 2.452s
      direction: to_switch
    - at: 17.3s
      action: kill
      target: {role: any, rack: 6, count: 1}
      for: 172ms
      disk: corrupt
    - at: 17.727s
      action: partition
      target: {role: any, site: 0, count: 2}
      plane: data
      one_way: true
    - at: 17.727s
      action: kill
      target: {role: any, count: 1}
      for: 98ms
      disk: keep
    - at: 17.916s
      action: kill
      target: {role: any, rack: 7}
      for: 1.47s
      disk: old
    - at: 17.976s
      action: partition
      target: {role: any, site: 0}
      for: 7.319s
      plane: all
    - at: 17.977s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.155s
      moves_per_second: 200
    - at: 17.992s
      action: link_down
      target: {role: rack, count: 1}
      for: 2.205s
    - at: 18.051s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.228s
      moves_per_second: 1000
    - at: 18.416s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 2.223s
    - at: 18.429s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 600ms
      disk: empty
    - at: 19.074s
      action: link_blackhole
      target: {role: rack, index: [10, 6]}
      for: 656ms
      direction: both
    - at: 19.413s
      action: partition
      target: {role: any, site: 0}
      from: {role: reflector, rack: 7, count: 1}
      plane: all
      one_way: true
    - at: 19.613s
      action: clock_skew
      target: {role: reflector, site: 0, count: 1}
      for: 550ms
      offset: -102ms
    - at: 20.376s
      action: partition
      target: {role: any, count: 1}
      for: 3.003s
      repeat: 1
      every: 6.705s
      plane: all
