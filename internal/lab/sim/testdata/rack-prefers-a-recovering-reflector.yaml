# A rack announced an unmanaged VM to a cut-off switch, although the sibling's reflector, which still recovered, would have relayed it.
seed: 3066787
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 6
    vms: 90
    segment_size_zipf: 1
    unmanaged_vms: 1
    import: local
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 26
    racing_moves: 0.05
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.177s
      action: kill
      target: {role: reflector}
      for: 628ms
      disk: corrupt
    - at: 1.8s
      action: partition
      target: {role: any, rack: 0}
      for: 3.658s
      plane: all
