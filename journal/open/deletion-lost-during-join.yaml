# final_mismatches at 21.3520 s: 02:00:00:00:00:39 in VNI 3 (managed: true): reflector-0 holds rack 4, expected no rack
seed: 72013296
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 5
    links_per_rack: [2, 2]
    segments: 15
    vms: 119
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 29}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 11s
    moves_per_second: 28
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 738ms
      action: partition
      target: {role: switch, rack: 1, df: true}
      for: 1.134s
      plane: control
    - at: 754ms
      action: kill
      target: {role: switch, index: [4, 1]}
      for: 805ms
      disk: corrupt
    - at: 855ms
      action: partition
      target: {role: any, index: [1, 0]}
      for: 685ms
      repeat: 1
      every: 2.044s
      plane: all
    - at: 872ms
      action: partition
      target: {role: reflector, rack: 1}
      for: 1.261s
      repeat: 3
      every: 2.221s
      from: {role: any, rack: 1, count: 1}
      plane: control
    - at: 893ms
      action: pause
      target: {role: switch, index: [2, 3]}
      for: 3.455s
    - at: 1.206s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 4.703s
      direction: both
    - at: 1.324s
      action: kill
      target: {role: reflector, rack: 1}
      for: 42ms
      disk: corrupt
    - at: 1.326s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 46ms
      repeat: 3
      every: 92ms
      loss: 0.2
    - at: 1.38s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 36ms
      repeat: 3
      every: 58ms
      moves_per_second: 200
    - at: 2.039s
      action: kill
      target: {role: switch, site: 0}
      for: 171ms
      disk: old
    - at: 2.042s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.161s
      repeat: 2
      every: 1.639s
      delay: 54ms
    - at: 2.634s
      action: partition
      target: {role: any, site: 0}
      for: 1.226s
      plane: all
      one_way: true
    - at: 2.649s
      action: impair
      target: {role: any, index: [1, 0]}
      for: 943ms
      repeat: 3
      every: 645ms
      loss: 0.5
      reorder: 0.5
    - at: 2.729s
      action: pause
      target: {role: reflector, site: 0, count: 2}
      for: 1.759s
    - at: 3.471s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 4.889s
      offset: 1.715s
    - at: 4s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 956ms
      from: {role: reflector, site: 0, count: 1}
      plane: data
    - at: 4.04s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      disk: keep
    - at: 4.538s
      action: kill
      target: {role: switch, count: 1}
      for: 1.064s
      disk: empty
    - at: 5.611s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 2.837s
      moves_per_second: 20
    - at: 5.613s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      disk: corrupt
    - at: 5.842s
      action: link_blackhole
      target: {role: rack, site: 0}
      direction: to_rack
    - at: 5.892s
      action: link_blackhole
      target: {role: rack, count: 1}
      direction: both
    - at: 7.145s
      action: link_down
      target: {role: switch, rack: 1}
      for: 1.546s
    - at: 8.173s
      action: partition
      target: {role: any, site: 0}
      for: 4.834s
      plane: control
    - at: 8.651s
      action: kill
      target: {role: switch, rack: 2}
      disk: empty
    - at: 10.52s
      action: kill
      target: {role: switch, rack: 1}
      for: 832ms
      disk: empty
