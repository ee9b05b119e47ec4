# Two switches without tunnels had one rank, although only one had reflectors.
seed: 105455
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 4]
    segments: 14
    vms: 56
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 14}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 2.928s
    tombstone_retention: 4.305s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 2.924s
      action: kill
      target: {role: switch, index: [3, 1]}
      disk: corrupt
    - at: 3.478s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 3.205s
      plane: all
      one_way: true
