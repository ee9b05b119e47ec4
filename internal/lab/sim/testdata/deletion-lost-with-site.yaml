# A managed VM's deletion reached only nodes that then lost it together, and the other site kept the address.
seed: 159514
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 7
    racks: 7
    links_per_rack: [2, 4]
    segments: 4
    vms: 147
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 36}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.017s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 116ms
      action: partition
      target: {role: any, site: 0}
      for: 2.503s
      repeat: 1
      every: 2.777s
      plane: control
    - at: 1.904s
      action: kill
      target: {role: any, site: 0}
      for: 47ms
      disk: old
