# A join waited for lossy reflectors that had become a side of their own.
seed: 224356
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 6
    links_per_rack: [2, 4]
    segments: 43
    vms: 176
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 44}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.57s
    segment_hold_down: 257ms
load:
    duration: 3s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 254ms
      action: kill
      target: {role: reflector, index: [1]}
      disk: empty
    - at: 1.786s
      action: impair
      target: {role: reflector, site: 0, count: 2}
      for: 2.042s
      repeat: 2
      every: 1.292s
      jitter: 137ms
      loss: 0.5
    - at: 2.552s
      action: drain
      target: {role: switch, rack: 4, count: 1}
      for: 2.819s
