# Reflectors that had all discarded their tables inherited the horizon from each other, and a returning switch swept its only copies.
seed: 10500916
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 8
    racks: 11
    links_per_rack: [1, 4]
    segments: 47
    vms: 200
    segment_size_zipf: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.098s
    segment_hold_down: 30s
load:
    duration: 20s
    moves_per_second: 60
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 3.81s
      action: partition
      target: {role: switch, index: [3, 4, 0, 1, 5, 7, 2]}
      for: 2s
      plane: all
    - at: 5.76s
      action: pause
      target: {role: switch, rack: 10}
    - at: 7.08s
      action: link_down
      target: {role: link, rack: 10, count: 1}
      for: 748ms
    - at: 8.875s
      action: kill
      target: {role: any, rack: 6, count: 1}
      for: 210ms
      disk: corrupt
    - at: 11.445s
      action: kill
      target: {role: reflector}
      for: 39ms
      disk: old
