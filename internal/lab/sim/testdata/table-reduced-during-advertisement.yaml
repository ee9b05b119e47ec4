# An on-demand table becomes partial while a route awaits its acknowledgement. Its task never ended, so the address never aged out.
seed: 49100238
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 6
    links_per_rack: [1, 2]
    segments: 32
    vms: 147
    segment_size_zipf: 0.8
    segments_per_network: [1, 8]
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: on_demand
    lookup_threshold: 4
    site_rtt: 20ms
    address_timeout: 1.497s
    tombstone_retention: 10m0s
    segment_hold_down: 16ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 7
    cross_site_moves: 0.1
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
    ip_reuses_per_second: 8
    routed_unicast: 0.5
    cross_network_pps: 5
faults:
    - at: 691ms
      action: link_blackhole
      target: {role: rack, rack: 1, count: 1}
      for: 1.34s
      direction: to_rack
    - at: 692ms
      action: kill
      target: {role: any, rack: 0}
      for: 3.683s
      disk: old
    - at: 3.495s
      action: impair
      target: {role: link, count: 1}
      for: 3.531s
      reorder: 0.05
    - at: 3.794s
      action: kill
      target: {role: switch, count: 1}
      for: 3.893s
      disk: empty
