# A restarted reflector became a switch's active feed before it had a view, and the switch ignored the view of its standby feed.
seed: 2005163
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 14
    links_per_rack: [2, 4]
    segments: 22
    vms: 216
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 54}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 511ms
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 674ms
    - at: 512ms
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.911s
      repeat: 1
      every: 3.112s
      delay: 124ms
    - at: 514ms
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 5.63s
    - at: 546ms
      action: kill
      target: {role: reflector, count: 1}
      for: 3.172s
      disk: old
    - at: 838ms
      action: kill
      target: {role: reflector, index: [1, 3]}
      for: 37ms
      disk: corrupt
    - at: 4.042s
      action: kill
      target: {role: any, index: [5, 1]}
      for: 1.235s
      repeat: 1
      every: 2.764s
      disk: old
