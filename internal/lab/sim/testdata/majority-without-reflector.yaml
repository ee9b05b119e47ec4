# The rack preferred a switch without reflectors that reached half of the switches to one with reflectors.
seed: 180469
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 4
    links_per_rack: [1, 2]
    segments: 20
    vms: 80
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 4.537s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 6
    move_zipf: 1.2
    cross_site_moves: 0.5
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 829ms
      action: partition
      target: {role: any, index: [1, 0]}
      for: 2.57s
      plane: all
