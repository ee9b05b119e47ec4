# Both reflectors of a site died with a route in flight, and the sibling that held it never passed it on.
seed: 13760
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 7
    racks: 14
    links_per_rack: [2, 2]
    segments: 3
    vms: 175
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 11ms
load:
    duration: 3s
    moves_per_second: 28
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 5
faults:
    - at: 477ms
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 2.911s
      disk: keep
    - at: 494ms
      action: link_blackhole
      target: {role: link, count: 2}
      for: 1.173s
      repeat: 1
      every: 3.279s
      direction: to_rack
