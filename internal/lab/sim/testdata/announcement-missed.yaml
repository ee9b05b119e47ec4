# The checker hid a move of 5.5 s whose announcement the LAG sent to a switch beyond a partition.
seed: 910003787
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 4
    racks: 6
    links_per_rack: [2, 4]
    segments: 9
    vms: 64
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 109ms
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 2.075s
      action: partition
      target: {role: any, count: 2}
      for: 5.575s
      plane: all
