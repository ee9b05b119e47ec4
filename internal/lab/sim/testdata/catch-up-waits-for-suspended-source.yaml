# A reflector that was catching up again waited 2 s for a suspended source.
seed: 7011639
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 7
    links_per_rack: [1, 4]
    segments: 11
    vms: 182
    segment_size_zipf: 0.8
    site_affinity: 0.8
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 7
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 1
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 743ms
      action: impair
      target: {role: reflector}
      for: 2.054s
      delay: 2ms
      loss: 0.5
      reorder: 0.5
    - at: 2.258s
      action: pause
      target: {role: any, index: [1, 2]}
      for: 4.017s
    - at: 2.799s
      action: link_down
      target: {role: link, count: 1}
      for: 17ms
    - at: 2.963s
      action: impair
      target: {role: switch, count: 2}
      for: 1.136s
      reorder: 0.5
