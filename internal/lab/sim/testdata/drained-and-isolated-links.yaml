# A rack could not tell the standby link of a drained switch from that of an isolated one.
seed: 119
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 6
    links_per_rack: [2, 2]
    segments: 12
    vms: 64
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 1.663s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 0.8
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 371ms
      action: drain
      target: {role: switch, rack: 0, count: 1}
      for: 3.68s
    - at: 422ms
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 4.266s
      plane: all
