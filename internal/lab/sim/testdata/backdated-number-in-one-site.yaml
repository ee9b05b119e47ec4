# With one site a number was not waited out, and outranked the next rack's backdated one.
seed: 426199
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 6
    racks: 10
    links_per_rack: [1, 2]
    segments: 23
    vms: 114
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 28}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 2.869s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 26
    move_zipf: 0.8
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.657s
      action: partition
      target: {role: reflector}
      for: 688ms
      plane: data
      one_way: true
    - at: 3.487s
      action: kill
      target: {role: switch, rack: 7}
      for: 1.756s
      disk: keep
    - at: 4.018s
      action: link_down
      target: {role: link, count: 1}
      for: 1.457s
    - at: 5.245s
      action: evacuate
      target: {role: rack, rack: 7}
      moves_per_second: 1000
    - at: 5.485s
      action: impair
      target: {role: rack, rack: 7, count: 1}
      for: 1.198s
      jitter: 27ms
      reorder: 0.5
