# Delayed BFD packets brought up a link that had been cut, which then counted as flapping.
seed: 2784
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 14
    links_per_rack: [2, 2]
    segments: 31
    vms: 196
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 49}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 3.955s
    tombstone_retention: 3.529s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 56
    move_zipf: 0.8
    cross_site_moves: 0.5
    churn_per_second: 1
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 568ms
      action: kill
      target: {role: any, count: 1}
      for: 560ms
      repeat: 2
      every: 1.397s
      disk: keep
    - at: 1.024s
      action: impair
      target: {role: rack, rack: 11, count: 1}
      for: 2.816s
      delay: 532ms
      jitter: 20ms
      reorder: 0.05
    - at: 1.393s
      action: link_blackhole
      target: {role: switch, rack: 11, count: 1}
      direction: to_rack
