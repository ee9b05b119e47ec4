seed: 20018534
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 6
    racks: 7
    links_per_rack: [1, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 3.091s
    tombstone_retention: 1.715s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 26
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.916s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 497ms
      delay: 197ms
    - at: 1.92s
      action: impair
      target: {role: reflector, index: [0, 1]}
      for: 617ms
      repeat: 2
      every: 643ms
      jitter: 299ms
      loss: 1
    - at: 2.037s
      action: partition
      target: {role: any, site: 0}
      for: 2.247s
      from: {role: switch, site: 1, count: 1}
      plane: data
      one_way: true
