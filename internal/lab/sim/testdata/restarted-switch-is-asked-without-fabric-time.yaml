# An old disk has deleted addresses of a rack whose switches have restarted. They had no fabric time to raise their links, so the rack was never asked.
seed: 2096
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [1, 4]
    segments: 25
    vms: 114
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.324s
    tombstone_retention: 1.034s
    segment_hold_down: 11ms
    recovery_timeout: 3s
load:
    duration: 31s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 20.207s
      action: kill
      target: {role: reflector}
      for: 879ms
      disk: corrupt
    - at: 28.57s
      action: kill
      target: {role: any, index: [0]}
      for: 2.127s
      disk: keep
    - at: 29.987s
      action: kill
      target: {role: any, rack: 0}
      disk: old
