# Reflectors with old disks answered a join before another switch corrected the address.
seed: 2799
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 15
    links_per_rack: [2, 4]
    segments: 27
    vms: 152
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 38}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 221ms
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 1.667s
      action: partition
      target: {role: any, site: 0}
      for: 1.191s
      plane: control
      one_way: true
    - at: 2.327s
      action: link_blackhole
      target: {role: link, rack: 9, index: [0]}
      for: 1.124s
      direction: to_rack
    - at: 4.03s
      action: link_down
      target: {role: link, count: 1}
      for: 508ms
    - at: 4.133s
      action: partition
      target: {role: any, rack: 9}
      for: 768ms
      from: {role: switch, count: 2}
      plane: all
      one_way: true
    - at: 4.908s
      action: kill
      target: {role: any, rack: 9}
      for: 2.233s
      disk: old
    - at: 5.065s
      action: link_blackhole
      target: {role: rack, index: [8, 12]}
      for: 4.85s
      direction: to_switch
    - at: 5.685s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
