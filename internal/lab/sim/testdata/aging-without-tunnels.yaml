# A switch without tunnels aged addresses whose replies its standby sibling could not relay.
seed: 92304
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 8
    links_per_rack: [2, 2]
    segments: 25
    vms: 100
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.527s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    move_zipf: 1.2
    cross_site_moves: 0.5
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 124ms
      action: partition
      target: {role: any, index: [0]}
      plane: data
    - at: 182ms
      action: kill
      target: {role: switch, rack: 1}
      for: 2.143s
      disk: keep
