# Two switches that were cut off together answered each other, so their links stayed active.
seed: 594
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 33
    vms: 200
    segment_size_zipf: 0.8
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 4.732s
    segment_hold_down: 156ms
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 962ms
      action: impair
      target: {role: link, site: 0, count: 2}
      for: 1.02s
      delay: 50ms
      reorder: 0.5
    - at: 1.028s
      action: partition
      target: {role: switch, index: [6, 4]}
      plane: data
    - at: 2.274s
      action: link_down
      target: {role: link, rack: 4, count: 1}
