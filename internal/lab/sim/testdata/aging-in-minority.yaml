# A data-plane partition made a rack's links standby, which restarted the address timeout.
seed: 107051
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [2, 2]
    segments: 10
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 4.249s
    tombstone_retention: 1.053s
    segment_hold_down: 30s
load:
    duration: 6s
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 3.915s
      action: partition
      target: {role: any, site: 0}
      for: 3.728s
      plane: data
      one_way: true
