# A cut-off ingress named a forwarder whose link was down, although its own link worked.
seed: 131
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 7
    racks: 6
    links_per_rack: [2, 2]
    segments: 25
    vms: 133
    site_affinity: 1
    import: all
    site_rtt: 20ms
    address_timeout: 4.149s
    tombstone_retention: 10m0s
    segment_hold_down: 506ms
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.5
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 3.875s
      action: link_blackhole
      target: {role: switch, index: [2, 4]}
      direction: to_rack
    - at: 3.944s
      action: partition
      target: {role: reflector, rack: 0}
      for: 3.959s
      plane: control
    - at: 4.027s
      action: partition
      target: {role: any, site: 1}
      for: 2.439s
      from: {role: switch, site: 0}
      plane: all
