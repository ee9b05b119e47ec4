# A round trip that was measured under a delay postponed the detection of a later partition.
seed: 9087839
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 13
    links_per_rack: [2, 4]
    segments: 32
    vms: 189
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 960ms
load:
    duration: 6s
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 4.488s
      action: partition
      target: {role: reflector}
      for: 1.09s
      from: {role: reflector, rack: 2}
      plane: all
    - at: 4.936s
      action: impair
      target: {role: switch, count: 2}
      delay: 424ms
      jitter: 5ms
      reorder: 0.5
    - at: 4.94s
      action: partition
      target: {role: switch, rack: 10, count: 1}
      for: 998ms
      plane: control
    - at: 5.633s
      action: clock_skew
      target: {role: reflector}
      for: 933ms
      repeat: 1
      every: 492ms
      offset: -68ms
    - at: 5.634s
      action: partition
      target: {role: switch, rack: 1}
      for: 2.465s
      repeat: 1
      every: 3.854s
      from: {role: switch, count: 2}
      plane: data
