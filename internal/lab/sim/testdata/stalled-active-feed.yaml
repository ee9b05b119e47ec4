# A move waited in the stream of a lossy active feed whose BFD stayed up.
seed: 108351
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 12
    links_per_rack: [2, 2]
    segments: 23
    vms: 133
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 3.297s
    tombstone_retention: 3.163s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.5
    unicast_pps: 6
    broadcast_pps: 5
faults:
    - at: 1.239s
      action: impair
      target: {role: reflector, index: [0]}
      for: 1.587s
      repeat: 1
      every: 3.761s
      loss: 0.5
      reorder: 0.05
