# One partition overlaps the next, and a starting switch skips the side that has an address.
seed: 320000283
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 6
    links_per_rack: [1, 2]
    segments: 7
    vms: 64
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 3.797s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 16s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 97ms
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 2.407s
      repeat: 4
      every: 1.211s
      jitter: 123ms
    - at: 105ms
      action: kill
      target: {role: reflector, count: 2}
      for: 5.203s
      disk: keep
    - at: 798ms
      action: drain
      target: {role: switch, count: 1}
      for: 2.727s
    - at: 1.13s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 622ms
      disk: corrupt
    - at: 3.835s
      action: kill
      target: {role: reflector, count: 2}
      for: 1.316s
      disk: old
    - at: 4.552s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 2.407s
      disk: empty
    - at: 4.916s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 1.455s
      disk: corrupt
    - at: 5.716s
      action: partition
      target: {role: any, site: 1}
      for: 3.018s
      plane: all
    - at: 7.556s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 1.879s
      disk: old
    - at: 8.237s
      action: partition
      target: {role: any, site: 0}
      for: 3.938s
      plane: control
