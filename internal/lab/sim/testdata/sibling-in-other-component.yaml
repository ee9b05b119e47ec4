# Only one switch of a rack learned an unmanaged VM, so the reflectors of the other never did.
seed: 795
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 6
    links_per_rack: [2, 2]
    segments: 28
    vms: 114
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 28}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 1.395s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 4.655s
      action: partition
      target: {role: any, rack: 0}
      for: 3.283s
      from: {role: reflector}
      plane: control
      one_way: true
