# Without a reflector, an ingress kept sending to a switch whose link had failed.
seed: 12548
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 28
    vms: 114
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 2.576s
load:
    duration: 3s
    moves_per_second: 26
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 77ms
      action: partition
      target: {role: reflector, count: 1}
      for: 2.451s
      repeat: 3
      every: 6.105s
      from: {role: reflector, index: [0]}
      plane: all
    - at: 77ms
      action: kill
      target: {role: reflector, index: [0]}
      disk: empty
    - at: 415ms
      action: link_down
      target: {role: switch, rack: 1}
      for: 730ms
    - at: 2.528s
      action: link_down
      target: {role: link, rack: 1, df: true}
