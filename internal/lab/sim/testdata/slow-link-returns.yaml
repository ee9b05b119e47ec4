# BFD came up on a link with a delay of 429 ms, and the rack used it beside fast ones.
seed: 20779
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 15
    vms: 108
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 27}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 3.576s
      action: impair
      target: {role: link, rack: 6, count: 1}
      for: 3.255s
      delay: 429ms
      loss: 0.05
      reorder: 0.5
