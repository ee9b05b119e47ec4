# A rack could not tell a switch that reached nobody from one whose other peers had failed.
seed: 567
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [2, 4]
    segments: 8
    vms: 32
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.008s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 2.474s
      action: kill
      target: {role: any, index: [1]}
      for: 1.041s
      disk: old
    - at: 2.548s
      action: partition
      target: {role: switch, rack: 2, df: true}
      plane: all
