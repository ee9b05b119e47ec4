# A replayed older location started a join and was applied, after the newer one had been skipped.
seed: 13327
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 13
    links_per_rack: [1, 2]
    segments: 41
    vms: 256
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 4.72s
    tombstone_retention: 10m0s
    segment_hold_down: 127ms
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 0.8
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 395ms
      action: partition
      target: {role: switch, index: [6]}
      for: 963ms
      from: {role: reflector, rack: 11, count: 1}
      plane: all
    - at: 3.411s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 5.815s
      from: {role: switch, rack: 9, df: true}
      plane: control
    - at: 5.616s
      action: kill
      target: {role: reflector, rack: 11, count: 1}
      for: 3.939s
      disk: old
