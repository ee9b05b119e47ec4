# The checker hid an outage of 2 s in which the rack sent to a switch without a path.
seed: 910003040
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 5
    racks: 7
    links_per_rack: [2, 2]
    segments: 11
    vms: 60
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 123ms
load:
    duration: 3s
    moves_per_second: 6
    move_zipf: 1.2
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 1.508s
      action: partition
      target: {role: switch, rack: 4}
      for: 2.223s
      plane: all
      one_way: true
