# A flow waited until its address, which had timed out, was learned again over a slow path.
seed: 9023166
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 7
    racks: 6
    links_per_rack: [2, 2]
    segments: 20
    vms: 119
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 29}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 2.05s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 918ms
      action: link_down
      target: {role: rack, rack: 3, count: 1}
      for: 4.878s
    - at: 4.737s
      action: impair
      target: {role: any, rack: 3}
      for: 3.64s
      delay: 83ms
      loss: 0.05
      reorder: 0.5
