# A lossy reflector's link-state record waited for a retransmission, and kept a killed switch in use.
seed: 124137
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 6
    links_per_rack: [1, 2]
    segments: 20
    vms: 136
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.222s
    segment_hold_down: 30s
load:
    duration: 4s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 49ms
      action: impair
      target: {role: reflector, rack: 4}
      for: 1.485s
      loss: 0.5
    - at: 1.07s
      action: kill
      target: {role: switch, site: 1}
      for: 802ms
      disk: keep
