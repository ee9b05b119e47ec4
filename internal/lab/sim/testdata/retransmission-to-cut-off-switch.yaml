# A retransmission reached a switch that was still cut off in the other direction, and changed its table.
seed: 100063
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 7
    links_per_rack: [2, 2]
    segments: 38
    vms: 175
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 6.321s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 7
    move_zipf: 0.8
    churn_per_second: 32
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 988ms
      action: link_blackhole
      target: {role: link, site: 0}
      for: 1.12s
      direction: to_rack
    - at: 1.041s
      action: partition
      target: {role: reflector}
      for: 1.649s
      plane: control
      one_way: true
    - at: 2.335s
      action: partition
      target: {role: switch, count: 1}
      plane: all
      one_way: true
