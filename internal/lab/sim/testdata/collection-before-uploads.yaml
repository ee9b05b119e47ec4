# Reflectors with old disks advanced the horizon before any switch had uploaded its tombstones.
seed: 23171
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [1, 2]
    segments: 11
    vms: 52
    segment_size_zipf: 1
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    address_timeout: 1.464s
    tombstone_retention: 1.124s
    segment_hold_down: 45ms
load:
    duration: 6s
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 914ms
      action: kill
      target: {role: reflector, count: 2}
      for: 4.306s
      disk: old
    - at: 4.858s
      action: partition
      target: {role: any, site: 0}
      for: 4.249s
      plane: all
