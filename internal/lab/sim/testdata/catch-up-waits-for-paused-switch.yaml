# A catch-up waited for the upload of a switch that was paused before its BFD came up.
seed: 586
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 13
    links_per_rack: [1, 4]
    segments: 26
    vms: 105
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: all
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 21ms
load:
    duration: 5s
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 594ms
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 2.99s
    - at: 922ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 225ms
      moves_per_second: 200
    - at: 3.594s
      action: pause
      target: {role: switch, rack: 2, df: true}
