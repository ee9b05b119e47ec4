seed: 16111287
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 12
    racks: 12
    links_per_rack: [3, 4]
    segments: 90
    vms: 100
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 100ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 15s
    moves_per_second: 80
    cross_site_moves: 1
    racing_moves: 0.5
    churn_per_second: 3
    unicast_pps: 50
    broadcast_pps: 10
faults:
    - at: 4.348s
      action: kill
      target: {role: reflector, site: 2}
      disk: keep
    - at: 5.348s
      action: partition
      target: {role: reflector, site: 1, count: 1}
      for: 8s
      plane: control
    - at: 7.591s
      action: kill
      target: {role: switch, site: 0}
      for: 12s
      disk: old
