# An echo reply that waited during a pause counted as proof of a tunnel, and as its round trip.
seed: 1361
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 10
    links_per_rack: [1, 4]
    segments: 19
    vms: 78
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 2.402s
    segment_hold_down: 30s
load:
    duration: 4s
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.201s
      action: pause
      target: {role: switch, rack: 6, df: true}
      for: 745ms
      repeat: 4
      every: 548ms
