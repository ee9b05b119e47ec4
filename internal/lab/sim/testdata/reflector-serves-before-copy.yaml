seed: 11701415
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 5
    links_per_rack: [1, 4]
    segments: 39
    vms: 175
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 43}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 3.669s
    tombstone_retention: 2.414s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 56
    move_zipf: 1.2
    churn_per_second: 32
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 646ms
      action: partition
      target: {role: any, index: [2, 0]}
      for: 2.5s
      plane: all
    - at: 942ms
      action: impair
      target: {role: switch, count: 2}
      for: 53ms
      jitter: 41ms
      loss: 0.01
      reorder: 0.05
    - at: 952ms
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 222ms
      disk: empty
    - at: 1.217s
      action: partition
      target: {role: any, index: [2, 3, 1]}
      for: 2.5s
      plane: all
      one_way: true
    - at: 2.08s
      action: partition
      target: {role: reflector, count: 1}
      for: 2.754s
      from: {role: reflector, rack: 4}
      plane: control
    - at: 2.168s
      action: partition
      target: {role: reflector, rack: 3, count: 1}
      for: 585ms
      from: {role: switch, rack: 3, df: true}
      plane: all
    - at: 2.735s
      action: partition
      target: {role: switch, rack: 3, df: true}
      for: 707ms
      plane: all
    - at: 2.865s
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 456ms
    - at: 3.833s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 1.289s
    - at: 4.809s
      action: drain
      target: {role: switch, count: 1}
      for: 3.987s
