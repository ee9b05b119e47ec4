seed: 11700148
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 7
    racks: 10
    links_per_rack: [1, 2]
    segments: 24
    vms: 161
    site_affinity: 0.5
    large_racks: {count: 1, vms: 40}
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 4.431s
    tombstone_retention: 10m0s
    segment_hold_down: 484ms
load:
    duration: 30s
    moves_per_second: 56
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 4.13s
      action: partition
      target: {role: any, index: [5]}
      for: 659ms
      from: {role: switch, site: 0, count: 1}
      plane: data
      one_way: true
    - at: 4.785s
      action: link_blackhole
      target: {role: link, rack: 9, df: true}
      direction: both
    - at: 5.555s
      action: kill
      target: {role: any, index: [4, 1]}
      for: 1.04s
      disk: corrupt
    - at: 5.615s
      action: partition
      target: {role: switch, index: [6, 3, 0, 4, 5]}
      for: 3s
      plane: all
    - at: 11.365s
      action: partition
      target: {role: switch, rack: 0, df: true}
      plane: all
    - at: 15.015s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 875ms
    - at: 25.37s
      action: kill
      target: {role: reflector, rack: 9, count: 1}
      for: 11.615s
      disk: corrupt
