# A delay keeps BFD down on every link of a rack, and that time counted towards the timeout of its addresses.
seed: 5113930
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [2, 4]
    segments: 18
    vms: 84
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 21}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.063s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 890ms
      action: impair
      target: {role: link, rack: 0}
      for: 1.074s
      repeat: 2
      every: 2.99s
      delay: 452ms
    - at: 4.895s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 1.514s
      direction: both
