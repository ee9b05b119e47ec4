# Restarted switches served an older location before recovery_timeout, while a partition hid the newer one.
seed: 4
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 4
    links_per_rack: [1, 2]
    segments: 24
    vms: 96
    site_affinity: 0.8
    unmanaged_vms: 1
    import: all
    site_rtt: 27ms
    address_timeout: 4.385s
    tombstone_retention: 3.17s
    segment_hold_down: 490ms
    recovery_timeout: 3s
load:
    duration: 4s
    moves_per_second: 100
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.5
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 100ms
      action: partition
      target: {role: any, site: 0}
      for: 3.7s
      plane: all
    - at: 200ms
      action: kill
      target: {role: any, site: 0}
      for: 100ms
      disk: keep
