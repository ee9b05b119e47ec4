# lost_addresses at 16.9707 s: 02:00:00:00:00:7c in VNI 1 (managed: true): reflector-1 lacks the address in a table that it declared complete, although switch-0 has a copy
seed: 72009774
topology:
    sites: 3
    reflectors_per_site: 3
    switches: 6
    racks: 6
    links_per_rack: [2, 2]
    segments: 20
    vms: 84
    segment_size_zipf: 0.8
    site_affinity: 1
    import: all
    site_rtt: 2ms
    address_timeout: 2.121s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 34s
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 242ms
      action: link_blackhole
      target: {role: switch, rack: 3, count: 1}
      for: 804ms
      direction: to_switch
    - at: 285ms
      action: partition
      target: {role: any, site: 2}
      for: 2.86s
      from: {role: switch, count: 2}
      plane: all
    - at: 657ms
      action: link_down
      target: {role: link, count: 1}
      for: 1.083s
    - at: 5.712s
      action: partition
      target: {role: any, rack: 0}
      for: 4.77s
      repeat: 3
      every: 4.781s
      plane: all
    - at: 7.097s
      action: kill
      target: {role: any, index: [1]}
      for: 6.618s
      disk: old
    - at: 13.318s
      action: kill
      target: {role: reflector}
      for: 4.748s
      disk: corrupt
