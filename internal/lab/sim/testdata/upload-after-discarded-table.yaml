# A switch that old disks had served uploaded a deleted address after the reflectors had discarded them.
seed: 2027159
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [2, 4]
    segments: 2
    vms: 32
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 8}
    import: local
    site_rtt: 2ms
    address_timeout: 4.693s
    tombstone_retention: 1.252s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 1.737s
      action: impair
      target: {role: rack, count: 1}
      for: 1.276s
      repeat: 1
      every: 2.669s
      delay: 303ms
      loss: 0.01
    - at: 4.518s
      action: partition
      target: {role: switch, rack: 1}
      for: 3.906s
      plane: control
    - at: 5.528s
      action: kill
      target: {role: reflector}
      for: 845ms
      repeat: 1
      every: 756ms
      disk: old
    - at: 5.653s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 738ms
      repeat: 1
      every: 1.925s
      disk: corrupt
