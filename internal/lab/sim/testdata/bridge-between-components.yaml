# A switch with reflectors in two components did not pass its own rack's address between them.
seed: 846
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 13
    links_per_rack: [2, 2]
    segments: 10
    vms: 128
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 195ms
      action: partition
      target: {role: any, site: 1}
      for: 2.707s
      repeat: 2
      every: 1.992s
      from: {role: any, rack: 8}
      plane: control
      one_way: true
