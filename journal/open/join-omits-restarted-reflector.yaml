# A join is answered by a reflector whose Readiness covers an earlier incarnation of another. That one has since loaded an old disk, recovers behind a mesh partition, and has the only copy. A defect.
seed: 9003531
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 10
    links_per_rack: [2, 4]
    segments: 41
    vms: 182
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 45}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 1.019s
    recovery_timeout: 3s
load:
    duration: 20s
    moves_per_second: 28
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.05
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 730ms
      action: kill
      target: {role: reflector, count: 2}
      for: 3.221s
      repeat: 3
      every: 3.504s
      disk: empty
    - at: 1.331s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 518ms
      direction: both
    - at: 1.582s
      action: link_down
      target: {role: link, rack: 9, count: 1}
      for: 4.409s
    - at: 2.078s
      action: partition
      target: {role: switch, rack: 8, count: 1}
      for: 2.455s
      repeat: 4
      every: 3.499s
      plane: all
    - at: 2.724s
      action: link_down
      target: {role: switch, site: 0, count: 1}
      for: 1.013s
      repeat: 3
      every: 552ms
    - at: 3.637s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 2.109s
      disk: keep
    - at: 3.932s
      action: impair
      target: {role: any, rack: 1, count: 1}
      for: 5.126s
      jitter: 10ms
      loss: 1
    - at: 6.008s
      action: partition
      target: {role: reflector, rack: 9, count: 1}
      for: 7.497s
      plane: data
    - at: 6.307s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 6.545s
      from: {role: switch, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 7.722s
      action: partition
      target: {role: any, site: 0}
      for: 2.081s
      repeat: 2
      every: 1.452s
      plane: control
    - at: 8.52s
      action: slow_disk
      target: {role: reflector, rack: 9, count: 1}
      for: 542ms
      delay: 302ms
    - at: 10.735s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 3.452s
      repeat: 2
      every: 6.412s
      from: {role: reflector, index: [1]}
      plane: all
      one_way: true
    - at: 11.12s
      action: kill
      target: {role: switch, site: 0}
      for: 819ms
      disk: old
    - at: 11.943s
      action: kill
      target: {role: switch, count: 1}
      for: 2.304s
      disk: corrupt
    - at: 12.203s
      action: pause
      target: {role: any, rack: 9, count: 1}
      for: 759ms
    - at: 13.44s
      action: link_down
      target: {role: switch, rack: 5, count: 1}
      for: 7.376s
    - at: 13.605s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 637ms
      direction: to_rack
    - at: 13.913s
      action: link_down
      target: {role: switch, rack: 0}
      for: 7.203s
    - at: 13.992s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 1.132s
      repeat: 2
      every: 608ms
      disk: old
    - at: 14.464s
      action: partition
      target: {role: switch, site: 0, count: 1}
      for: 6.625s
      from: {role: reflector, index: [0]}
      plane: control
      one_way: true
    - at: 17.933s
      action: partition
      target: {role: reflector, rack: 5, count: 1}
      for: 4.197s
      from: {role: reflector, site: 0, count: 2}
      plane: control
      one_way: true
    - at: 18.993s
      action: kill
      target: {role: any, rack: 9, count: 1}
      for: 691ms
      disk: old
