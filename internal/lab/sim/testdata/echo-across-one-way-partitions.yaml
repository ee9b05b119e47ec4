# An exchange spanned two one-way partitions, and a switch that was cut off applied a deletion.
seed: 1058346
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [2, 2]
    segments: 13
    vms: 55
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 3.465s
    segment_hold_down: 245ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 24
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 1.413s
      action: partition
      target: {role: reflector, index: [1, 0]}
      for: 314ms
      plane: all
      one_way: true
    - at: 1.419s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 571ms
      repeat: 3
      every: 287ms
      plane: all
      one_way: true
    - at: 3.243s
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 1.935s
    - at: 3.759s
      action: link_down
      target: {role: link, count: 2}
      for: 4.781s
