# A rack answered a probe before its end of the link was up, and so reused the number of a collected tombstone.
seed: 5000051
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 10
    racks: 13
    links_per_rack: [2, 4]
    segments: 54
    vms: 350
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 87}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 1.179s
    tombstone_retention: 1.2s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 33s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 34
    broadcast_pps: 5
faults:
    - at: 6.193s
      action: link_down
      target: {role: link, rack: 9}
      for: 7.149s
      repeat: 3
      every: 11.16s
    - at: 32.609s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 7.136s
