# After the loss of every copy, a repeated deletion arrived just before the address's new location.
seed: 249
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 9
    links_per_rack: [2, 4]
    segments: 28
    vms: 114
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 16
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 3.535s
      action: kill
      target: {role: any, site: 0}
      for: 73ms
      disk: old
