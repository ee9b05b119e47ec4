# Without reflectors an egress spent a frame's only redirection on a sibling whose link had failed too, although a third worked.
seed: 3090023
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 8
    racks: 14
    links_per_rack: [2, 4]
    segments: 25
    vms: 232
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 15ms
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 1.2
    cross_site_moves: 0.5
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 2.865s
      action: kill
      target: {role: reflector, rack: 8}
      for: 2.916s
      disk: old
    - at: 3.038s
      action: link_blackhole
      target: {role: link, rack: 9, index: [1, 0]}
      for: 2.4s
      direction: both
