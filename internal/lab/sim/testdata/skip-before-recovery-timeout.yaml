# A reflector skipped a source whose path had failed less than recovery_timeout before.
seed: 1008761
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 7
    racks: 14
    links_per_rack: [2, 4]
    segments: 16
    vms: 119
    large_racks: {count: 1, vms: 29}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 3.772s
    tombstone_retention: 1.044s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 4s
    move_zipf: 0.8
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 123ms
      action: kill
      target: {role: any, site: 1}
      for: 1.089s
      disk: old
    - at: 1.328s
      action: partition
      target: {role: any, site: 0}
      for: 3.35s
      from: {role: any, index: [1]}
      plane: control
