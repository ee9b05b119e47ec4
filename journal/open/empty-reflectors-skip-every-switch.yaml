# Reflectors with empty disks reached no switch, took that for a first start, and served. Restarted switches then completed before their racks announced.
seed: 33000441
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 7
    links_per_rack: [2, 4]
    segments: 30
    vms: 182
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.049s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 34s
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 24.389s
      action: kill
      target: {role: reflector, rack: 0}
      for: 5.052s
      disk: old
    - at: 24.655s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 5.127s
      moves_per_second: 200
    - at: 27.071s
      action: kill
      target: {role: switch, rack: 4}
      for: 25ms
      disk: keep
    - at: 28.911s
      action: partition
      target: {role: any, site: 0}
      plane: control
    - at: 30.316s
      action: kill
      target: {role: reflector}
      for: 152ms
      disk: corrupt
