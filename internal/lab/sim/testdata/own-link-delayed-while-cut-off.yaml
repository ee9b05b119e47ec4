# A cut-off switch dropped the packets for its own link, whose delay had outlasted BFD.
seed: 1003079
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 12
    links_per_rack: [1, 4]
    segments: 24
    vms: 96
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 3.978s
    segment_hold_down: 2.016s
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 4.145s
      action: pause
      target: {role: reflector}
      for: 5.467s
    - at: 4.428s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 4.457s
      delay: 596ms
