# A switch on the other side of a partition never heard of a VM that arrived while its link was down.
seed: 5486
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 10
    links_per_rack: [2, 4]
    segments: 16
    vms: 161
    site_affinity: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.017s
    segment_hold_down: 92ms
load:
    duration: 5s
    moves_per_second: 28
    racing_moves: 0.3
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 737ms
      action: link_blackhole
      target: {role: switch, count: 1}
      for: 1.636s
      direction: both
    - at: 1.351s
      action: partition
      target: {role: any, index: [0]}
      plane: control
